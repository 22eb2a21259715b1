# No backup was possible once position 1 was lost

- **Found by:** An independent tester (a model).
- **Symptom:** `backup` failed with `position 1 is missing`, whatever `--log-from` said.
- **Cause:** It read position 1 to learn each source's range.
- **Fix:** If no source can read it, the command asks only for their last positions.
- **Cost:** None.
- **Test:** `test_backup_omits_a_lost_first_entry`. It fails with release 0.4.0.
