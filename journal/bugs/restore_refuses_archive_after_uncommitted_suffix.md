# A restore refused a crashed leader's directory with its own archive

- **Found by:** A tester model, on the comparison of the write-ahead log with the archive.
- **Symptom:** The sources counted as different logs, and a missing `wal/` was fatal.
- **Cause:** The comparison included an uncommitted write that the next leader had replaced.
- **Fix:** If only the archive has the position, or `wal/` is missing, the restore uses no entry of `wal/`.
- **Cost:** A position within that uncommitted suffix is still refused, until `wal/` is moved aside. A log tag cannot
  tell it from a diverged disk, since a renewed log keeps the tag.
- **Test:** `test_restore_refuses_an_archive_that_contradicts_the_write_ahead_log`. Its second part fails with the
  earlier code.
- **Later:** That rule [dropped acknowledged writes](restore_silently_drops_diverged_wal.md), and was replaced with its test.
