# A rebuilt replica does not catch up in execution under load (open)

- **Found by:** An independent check, and again [at full load](execution_backlog_stalls_failover.md).
- **Symptom:** A rebuilt replica stayed 67,000 to 90,000 entries behind in execution until the load ended.
- **Cause:** The leader slows down only if no follower keeps up. Why that replica executed no faster than the others was
  not found.
- **Why it is open:** No fix was attempted.
- **Test:** `LogStreamScenario.KnownIssueRebuiltReplicaThatExecutesSlowlyLagsUntilTheLoadEnds` expects the failure. The
  simulator charges no time for execution, so slow reads of the backlog take its place. The test thus shows that the
  leader does not wait, and not why real execution is too slow. A failover of 5.7 s behind two slow disks, from the same
  check, was not reproduced; see [the related bug](majority_with_lagging_replica_stops_commits.md).
