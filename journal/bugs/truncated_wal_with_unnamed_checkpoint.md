# A truncated write-ahead log stopped its replica if the checkpoint had no log_id

- **Found by:** A tester model, on real processes.
- **Symptom:** A replica took a checkpoint during a second renewal, and its write-ahead log was then truncated to before
  the first. It stopped as `diverged` although its peers were healthy.
- **Cause:** A checkpoint from a pending renewal has no `log_id`, so it did not count as evidence of a lost renewal.
- **Fix:** It counts if its last entry follows the renewal point in both view and index. The replica is then incomplete,
  so a recovery compares the log's hash.
- **Test:** `CheckpointWithoutLogIdNeedsAnEntryOfTheRenewedLog`. On real processes the trigger is a race.
