# `restore` refuses reference segments after a changed retention limit

- **Found by:** Running the restore tests with the default segment format again. They had been limited to full segments.
- **Symptom:** `dedup.retention_commands` was lowered, and the directory has lost both manifests. `restore --from` fails with `belongs to
  another log, which differs at position 343`, also with `--accept-unconfirmed-writes`. With full segments it succeeds, and in some runs also with references.
- **Cause:** Not established. Without a manifest, the replay has to assume a limit.
- **Fix:** Open. No attempt has been made.
- **Test:** `test_restore_without_manifests_offers_the_writes_after_a_changed_window[references]`. That refusal is an expected failure.
