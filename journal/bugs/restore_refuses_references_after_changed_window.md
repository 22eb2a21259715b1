# `restore` refused reference segments after a restart

- **Found by:** Running the restore tests with the default segment format again. They had been limited to full segments.
- **Symptom:** The cluster had restarted with another `dedup.retention_commands`, and the directory had lost both
  manifests. `restore --from` failed with `belongs to another log, which differs at position 343`.
- **Cause:** The limit was irrelevant. Reference segments retain the whole write-ahead log, so the replay began at
  position 0. Its manifest named the first view, but position 0 has no log tag, so the branch of the second view got the
  tag 0.
- **Fix:** A replay that begins at the first write of a log derives its first branch itself.
- **Test:** `test_restore_without_manifests_offers_the_writes_after_a_changed_window[references]`, which was an expected
  failure.
