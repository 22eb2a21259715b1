# `restore` reports an end inside an archive gap, and then fails at it

- **Found by:** A tester model. An [earlier fix](restore_names_end_beyond_archive_gap.md) missed this case.
- **Symptom:** A backup ends at position 3000. The archive lacks the object with that position, and has later ones.
  `restore --from --archive-of` reports `the source ends at position 3000`. With `--position 3000`, it fails with
  `position 3000 is missing from the archive`.
- **Cause:** `join_sources` compares the two sources at the lowest of their ends and `--position`, which is in the gap. It runs
  only with `--position`, and before `find_restorable_end`.
- **Fix:** If `--from` supplies the last write, the sources are compared before the gap. The archive confirms nothing later.
- **Test:** `test_restore_reaches_a_reported_end_inside_an_archive_gap`. Its gap now always extends beyond position 3000,
  since the entry after a gap has the hash of the gap's last position.
