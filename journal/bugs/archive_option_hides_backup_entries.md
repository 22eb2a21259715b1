# `--archive-of` hid the entries of a backup

- **Found by:** An independent tester (a model).
- **Symptom:** For a position before the backup's checkpoint that had expired in the archive, `restore` and `export`
  failed with `is trimmed`.
- **Cause:** Sources that could not be compared at the position were reduced to the archive.
- **Fix:** They are compared at the archive's oldest position instead, or by `log_id` if the backup ends before it.
- **Cost:** None.
- **Test:** `test_backup_supplies_the_entries_that_have_expired_in_the_archive`. It fails with release 0.4.0.
