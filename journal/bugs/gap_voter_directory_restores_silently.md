# `restore` ignored the entries after a gap

- **Found by:** An independent tester (a model).
- **Symptom:** It called the position before the gap the last one, and exited with 0, although the disk had voted for
  later writes.
- **Cause:** `StoredState::replay_wal` did not look at the gap suffix.
- **Fix:** A gap anchor makes the directory incomplete, for `restore` and `verify`.
- **Cost:** None. The entries after the gap are not restored, since they cannot execute without it.
- **Test:** `test_directory_with_a_gap_is_incomplete`. It fails with release 0.4.0.
