# `restore` refused a directory that was trimmed beyond its checkpoint

- **Found by:** A tester model, as a lead.
- **Symptom:** "The source has no intact checkpoint", although `wal/` had every write. Earlier releases left such
  directories if they trimmed before their first checkpoint.
- **Cause:** The write-ahead log extended only the end of the source's range.
- **Fix:** It is also replayed if the history does not continue the checkpoint, and then extends the start.
- **Cost:** That replay.
- **Test:** `test_restore_takes_trimmed_entries_after_the_checkpoint_from_the_log`, which gets that layout by deleting
  the manifests. It fails with the earlier code.
- **Tried without success:** Nothing.
