# A restore ignored `wal/` whenever the archive reached further

- **Found by:** A tester model, on the fix of `restore_refuses_archive_after_uncommitted_suffix`.
- **Symptom:** It dropped a diverged disk's acknowledged writes without a warning, and failed for a lost object whose
  entries were in `wal/`. A missing or damaged segment after the checkpoint failed likewise.
- **Cause:** Positions alone decided whether to use `wal/`.
- **Fix:** The restore reads `wal/` unless the segments supply every entry after the checkpoint. It drops it only if an
  archive of the same `log_id` does not confirm it. Any other difference is refused.
- **Cost:** A crashed leader's uncommitted write is refused again if the log has been renewed since. The segments after the
  checkpoint are read once more. Sources that meet inside a lost object are still refused; restore from one of them.
- **Tests:** `test_restore_refuses_an_archive_that_contradicts_the_write_ahead_log`, whose second part had asserted the bug,
  `test_archive_of_the_same_log_replaces_an_uncommitted_write`, `test_log_replaces_a_lost_object_of_the_archive` and
  `test_log_replaces_an_unreadable_segment_after_the_checkpoint`.
- **Review:** A second model found the changed test stricter: it requires the refusal at both positions. The third test
  covers the restore that it once allowed.
