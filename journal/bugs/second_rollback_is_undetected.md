# A second rollback within one boot went undetected

- **Found by:** A tester model, on a204583.
- **Symptom:** After a rollback to one snapshot and then to a newer one, the replica led and an acknowledged write was
  lost.
- **Cause:** The first start lowered the mark to the older log's sequence.
- **Fix:** The mark is a pair of generation and sequence, and only rises. A rolled-back directory takes the next
  generation, which reaches the mark only once the replica takes part again. A generation was chosen over the
  incarnation, which can repeat after `accept-loss`.
- **Cost:** None.
- **Test:** `OldDiskScenario.SecondRollbackToANewerSnapshotIsDetected`.
- **Tried without success:** Nothing.
