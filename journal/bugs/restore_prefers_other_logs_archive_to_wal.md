# `restore` preferred another log's archive to `wal/`

- **Found by:** A tester model.
- **Symptom:** From a diverged disk and the archive, the restore exited with 0, and had the other log's last ten writes.
- **Cause:** It replayed `wal/` only beyond the end of both sources, so it compared them only where `history/` ended.
- **Fix:** It replays `wal/` for any position after the directory's history, and compares the sources at their common end.
- **Cost:** That replay. A deposed leader's disk whose uncommitted entries differ from the archive is refused too,
  [within that suffix](restore_refuses_archive_after_uncommitted_suffix.md).
- **Test:** `test_restore_refuses_an_archive_that_contradicts_the_write_ahead_log`. It fails with the earlier code.
- **Tried without success:** Nothing.
