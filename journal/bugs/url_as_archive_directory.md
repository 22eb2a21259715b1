# A URL in `log.archive_dir` archived to each host's own disk

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** `s3://bucket/x` and `~/archive` passed `config check`. The replicas trimmed, and replacing each machine lost 2,680 of 3,000 entries.
- **Cause:** Both are relative paths, which each host created beside its configuration file.
- **Fix:** The key refuses `://`, and a leading `~` or `$`.
- **Limit:** Any other path that the hosts do not share [did the same](private_archive_directory_loses_history.md).
- **Test:** `ArchiveDirectoryIsNoUrlAndIsNotExpanded`. It fails with the check disabled, and `config check` of the earlier binary calls
  all three values valid.
