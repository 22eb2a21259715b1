# A view change at the start of a backup failed it

- **Found by:** An independent tester (a model).
- **Symptom:** About one backup in 30 failed during repeated handovers, with `not known to belong to log_id ""`.
- **Cause:** The `log_id` came from a second round of statuses, in which no majority was normal.
- **Fix:** It comes from the statuses that end the read barrier.
- **Cost:** None.
- **Test:** `test_backups_succeed_during_handovers`. It fails with release 0.4.0.
