# `restore` ignored that the directory's archive was ahead

- **Found by:** An independent tester (a model).
- **Symptom:** From the directory of a replica that had been down, it dropped archived writes without a warning.
- **Cause:** It read an archive only with `--archive-of`.
- **Fix:** It lists the archive directory that the source names, and the target's archive. If either has the source's
  log beyond the directory's end, the directory is incomplete. An unknown log and an unreadable archive cause a warning.
- **Cost:** A deliberate restore from the end of an old directory needs `--accept-unconfirmed-writes`.
- **Test:** `test_directory_that_its_archive_has_overtaken_is_incomplete`. It fails with release 0.4.0.
