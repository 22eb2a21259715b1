# `restore` omitted the orphans after a checkpoint

- **Found by:** A tester model.
- **Symptom:** A last disk had lost `wal/`. After the runbook's start, a restore ended at position 1,058 instead of 1,433.
- **Cause:** The start sets aside the segments after the checkpoint, and a restore read orphans only without a manifest.
- **Fix:** The rule of [restore_takes_orphans_of_abandoned_log](restore_takes_orphans_of_abandoned_log.md).
- **Cost:** None.
- **Test:** `test_restore_reads_the_orphans_that_replace_a_lost_write_ahead_log`. It fails with the earlier code.
- **Tried without success:** Nothing.
