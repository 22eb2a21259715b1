# A damaged state file hid the write-ahead log from `restore`

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** 404 intact writes after the checkpoint could not be restored. Also, a damaged old segment was reported as
  trimmed.
- **Cause:** Without the checkpoint, the log was replayed from index 1, which it no longer had. A second source's empty
  page replaced the first one's error.
- **Fix:** The restore rebuilds the checkpoint that the manifest or its copy describes from the history and the archive,
  and checks its hashes. An error outranks an empty page.
- **Cost:** Two replays of the whole log in that case. With both manifests lost, the writes that are only in `wal/`
  remain unreachable, since nothing maps its indexes to positions.
- **Test:** `test_restore_sources.py::test_restore_rebuilds_the_checkpoint_that_the_write_ahead_log_continues`. It fails
  with the earlier code.
- **Tried without success:** Nothing.
