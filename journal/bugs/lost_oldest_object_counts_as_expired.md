# A lost oldest object counted as expired

- **Found by:** A model, by reading the fix for gaps among recent entries.
- **Symptom:** With `log.archive_expires`, the oldest object of a minute-old archive was deleted, and `LOG.READ` gave `TRIMMED`.
  A recent loss directly after expired objects was skipped too, and `LOG.INFO` and `verify` agreed.
- **Cause:** The only lower bound of a missing entry's age was the archived entry before it.
- **Fix:** Uploaders store an hourly time mark. No position from a mark under 23 hours old counts as expired.
- **Rejected:** The time of the *next* entry is only an upper bound. Marks in `forks/` would lengthen every lookup, and a
  local file is lost with its disk and unknown to the tools.
- **Cost:** One upload each hour, and one listing for each explained gap.
- **Open:** An object that is lost after two days under a rule of 30 days leaves the same keys as one that has expired under a
  rule of one day. Only a new option with the rule's age could tell them apart.
- **Tests:** `PartlyExpiredArchiveTest`, `test_recent_and_empty_objects_are_losses_despite_expiry`, and the expected
  failure `KnownIssueLostObjectOlderThanADayCountsAsExpired`.
