# A returning original disk can drop an acknowledged write (open)

- **Found by:** Reading the code, after [an earlier fix](returning_original_drops_acknowledged_writes.md). A scenario
  confirmed it.
- **Symptom:** All disks are restored from snapshots of different moments. None has a certain acknowledged write, and
  two have a later, uncommitted batch at its index. The cluster resumes under a new `log_id`. An original disk with that
  write then returns. It should stop and keep the write, but it recovers and drops it without an error.
- **Cause:** The disk is compared with the renewal point by its last index and last key, not by hash. Neither is higher.
- **Limits:** Without the later batch, the disk stops. In another trial, in which the disk had stored its commit point
  past the write, the comparison of the histories stopped it.
- **Why it is open:** There was no time. `RenewalPoint` has no hash, and a shorter log needs the hash at its own end.
- **Test:** `RenewalScenario.KnownIssueOriginalDropsAWriteThatStaggeredSnapshotsLack` expects the failure.
