# `restore` took the orphans of an abandoned log

- **Found by:** A tester model.
- **Symptom:** From a replica that had rejoined after `accept-loss`, abandoned writes replaced ten acknowledged ones.
- **Cause:** A directory with nothing but orphans counted as one that had lost its manifests. A discard leaves the same
  files, and the orphans then took precedence over `wal/`.
- **Fix:** One rule: orphans come last. They count only if the write-ahead log is incomplete, only after the end of the
  other files, and only if their request hash or entry is equal there. The restore warns when it uses them.
- **Cost:** `verify` no longer reads orphans. A disk that is stopped before it has any entry of the next log can still
  yield the abandoned writes, with that warning.
- **Test:** `test_restore_ignores_the_orphans_of_a_replaced_log`. It fails with the earlier code.
- **Tried without success:** Nothing.
