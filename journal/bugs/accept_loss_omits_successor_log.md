# `accept-loss` omitted the archived writes of a later log

- **Found by:** A tester model.
- **Symptom:** The only disk was from before a move, which had renewed the `log_id`. The plan kept 3000 writes, and did not
  say that the archive held 8000.
- **Cause:** The report read only the kept disk's log.
- **Fix:** It names every archived log that ends later, except those that the kept log has replaced.
- **Cost:** A few listings for each log. An unrelated earlier log of the same cluster ID is named too.
- **Test:** `test_plan_names_the_archived_writes_of_a_later_log`. It fails with the earlier code.
- **Tried without success:** Nothing.
