# A returning original disk can drop an acknowledged write (partly open)

- **Found by:** Reading the code, after [an earlier fix](returning_original_drops_acknowledged_writes.md). A scenario
  confirmed it.
- **Symptom:** All disks are restored from snapshots of different moments. None has a certain acknowledged write, and
  two have a later, uncommitted batch at its index. The cluster resumes under a new `log_id`. An original disk with that
  write then returns. It should stop and keep the write, but it recovers and drops it without an error.
- **Cause:** The disk is compared with the renewal point by its last index and last key, not by hash. Neither is higher.
- **Limits:** Without the later batch, the disk stops. In another trial, in which the disk had stored its commit point
  past the write, the comparison of the histories stopped it.
- **Fix:** The renewal point has the log's hash, which is compared if the disk ends at that index. No hash covers the end
  of a shorter log, so an original disk then stops if it has entries past its stored commit point.
- **Cost:** Such an original also stops if the renewed log has all its entries.
- **Still open:** A shorter *copy* recovers, as every old snapshot must. That needs the renewed log's hash at the copy's
  end, from a peer, and was not attempted. A tester model then showed three cases in which a shorter original recovers
  too: after a second renewal, with a wholly committed log that the cluster has trimmed, and at the path where its copy
  ran, where it counts as rolled back. They have the same cause, and no test of their own. The rule for originals is
  thus a guard for one case; the family needs that hash.
- **Tests:** `RenewalScenario.DiskKeepsAWriteThatSnapshotsOfEqualLengthLack` and
  `OriginalKeepsAWriteThatLongerSnapshotsLack` fail without the fix. `KnownIssueCopyDropsAWriteThatLongerSnapshotsLack`
  expects the remaining failure.
