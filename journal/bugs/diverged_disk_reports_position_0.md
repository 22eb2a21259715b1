# A diverged replica reports "through position 0"

- **Symptom:** The reason in `cidrel status` gave position 0 for a disk with 5,750 writes, which may be a last copy.
- **Cause:** It gave the executed position. A replica can stop before it has executed its write-ahead log.
- **Fix:** The reason gives the number of batches, and calls the position the writes executed so far. So does the error of
  `accept-loss` for unrelated logs. `commit_position` still counts only executed writes.
- **Test:** `DivergedStatusScenario.ReasonCountsTheUnexecutedBatches`.
