# `restore` reports an end inside an archive gap, and then fails at it (open)

- **Found by:** A tester model. An [earlier fix](restore_names_end_beyond_archive_gap.md) missed this case.
- **Symptom:** A backup ends at position 3000. The archive lacks the object with that position, and has later ones.
  `restore --from --archive-of` reports `the source ends at position 3000`. With `--position 3000`, it fails with
  `position 3000 is missing from the archive`.
- **Cause:** `join_sources` compares the two sources at the lowest of their ends and `--position`, which is in the gap. It runs
  only with `--position`, and before `find_restorable_end`.
- **Fix:** None was tried, for lack of time.
- **Test:** `test_restore_reaches_a_reported_end_inside_an_archive_gap`, expected to fail. It is not strict, since it passed
  in 1 of 9 runs under load. The reason was not examined.
