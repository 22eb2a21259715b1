# A late proxy in a higher view accepts a rollback (partly open)

- **Found by:** A tester model, in [the proxy's check of new leaders](proxy_that_saw_write_misses_rollback.md).
- **Symptom:** The proxy logged no `commits_lost`. After further view changes, it denied a write that it had acknowledged.
- **Cause:** It took the leader of a lower view for a deposed one. Once the views catch up, the log has passed its index.
- **Fix:** One rule: a view begins only after a majority has durably left all lower ones. So the proxy refuses the log if
  the leader of a lower view and a majority serve it, in replies to messages sent after the proxy entered its own view.
  Delayed and duplicate replies cannot count. A refusing proxy also fetches no more pages for a waiting `LOG.READ`.
- **Cost:** The proxy also refuses a rollback that lost views but no write. It could not serve those views before either.
- **Rejected:** Counting a majority without its leader. That majority can still wait for the holder of the write.
- **Still open:** A proxy that stays away until the views have caught up and the log has grown, since it compares only
  indexes. Comparing hashes was not built: a leader has them only for the entries in memory, and each failover would need
  a further round trip.
- **Tests:** `CommitWitnessTest`, `OldDiskScenario.LateProxyRefusesAMajorityInALowerView` and
  `test_paused_proxy_refuses_a_log_that_was_rolled_back[6]`. `KnownIssueLateProxyInAHigherViewAcceptsARollback` is the
  expected failure.
