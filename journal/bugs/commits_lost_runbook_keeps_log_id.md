# The runbook for `commits_lost` reused positions under one `log_id`

- **Found by:** A tester model.
- **Symptom:** After [an undetected rollback](proxy_that_saw_write_misses_rollback.md), the archive held the lost writes.
  Archiving stopped for good, consumers saw no new `log_id`, and `restore --from DIR --archive-of` exited with 0 after it
  had replaced 100 later acknowledged writes by the lost ones.
- **Causes:** No step of the runbook renewed the log. `restore` let an archive of the same `log_id` override every entry
  of the write-ahead log, although only uncommitted ones can have been replaced.
- **Fix:** The runbook marks the directories as copies, which renews the log. `restore` refuses an archive that contradicts
  an entry which the write-ahead log records as committed.
- **Cost:** One more stop of all replicas after such a rollback.
- **Tests:** `test_restore_refuses_an_archive_that_contradicts_committed_writes`, which fails with the earlier code.
  `test_runbook_renews_the_log_and_archiving_resumes` follows the new step.
- **Not tried:** A renewal on the proxy's report. It would let the proxy key replace the log.
