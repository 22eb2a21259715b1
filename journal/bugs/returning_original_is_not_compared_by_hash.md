# A returning original disk could drop an acknowledged write

- **Found by:** Reading the code, after [an earlier fix](returning_original_drops_acknowledged_writes.md). A scenario
  confirmed it.
- **Symptom:** All disks are restored from snapshots of different moments. None has a certain acknowledged write, and
  two have a later, uncommitted batch at its index. The cluster resumes under a new `log_id`. An original disk with that
  write then returns. It should stop and keep the write, but it recovers and drops it without an error.
- **Cause:** The disk is compared with the renewal point by its last index and last key, not by hash. Neither is higher.
- **Limits:** Without the later batch, the disk stops. In another trial, in which the disk had stored its commit point
  past the write, the comparison of the histories stopped it.
- **Fix:** One rule for every later disk, whatever its trust and however many renewals ago: it stops unless it has a
  proof. The renewal point holds the last key that the best copy knew to be committed. Committed entries are unique and
  keys ascend, so the renewed log has every entry that was ever committed under a key up to that one. This proof needs
  no peer, and covers every ordinary old snapshot. A disk that ends later needs an equal hash: the renewed log's, that of
  a log which the view change has read, or the one at its own last index, which peers send in their heartbeats.
- **Siblings:** A disk with another pending ID was compared only by its commit point. An incomplete disk joined the
  renewal before its point existed, and was never compared. Both follow the rule now; only the second has a test.
- **Cost:** A disk that ends within the snapshots' uncommitted entries stops once the peers have dropped that index from
  memory, even if the renewed log has all its entries. A heartbeat grows by up to 150 bytes.
- **Tests:** In `RenewalScenario`: `CopyKeepsAWriteThatLongerSnapshotsLack`,
  `IncompleteDiskKeepsAWriteThatTheSnapshotsLack`, `OriginalKeepsAWriteThatSnapshotsOfEqualLengthLackAfterASecondRenewal`,
  and those of the `shorter_original_*` entries. `OlderSnapshotRecovers*`, `ShorterDiskWithUncommittedEntries*` and
  `SnapshotThatTheRenewalHasRead*` cover the three proofs. Each fails with its rule disabled.
- **Tried without success:** Stopping only originals with uncommitted entries left four variants.
