# With `log.archive_expires`, a lost object that was seconds old gave `TRIMMED`

- **Found by:** An independent tester (a model).
- **Symptom:** Consumers skipped the lost entries, and `verify` passed.
- **Cause:** Every gap counted as expired.
- **Fix:** A lifecycle rule counts whole days. So a gap is a loss if the archived entry before it is less than 23 hours
  old.
- **Cost:** A search of the listing and one small download for each read in a gap between objects.
- **Not changed:** A gap before the oldest object, or after an old entry. An idle cluster whose last entries have
  expired, and a busy one that has lost its newer ones, leave the same objects.
- **Tests:** `RecentGapIsNoExpiry`, `test_recent_and_empty_objects_are_losses_despite_expiry`.
  `test_expired_and_frozen_objects_give_a_final_error` now writes entries that are a day old.
