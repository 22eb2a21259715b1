# Without both manifests, `restore` cannot use `wal/` (open)

- **Found by:** A tester model.
- **Symptom:** With both manifests damaged, the source ended at position 700 of 800, although `wal/` was intact. It works
  only while that log starts at index 1 (`test_restore_without_manifests_reads_a_log_that_starts_at_index_1`).
- **Cause:** The log holds batches, and not their outcomes. Only a manifest has the state from which they execute.
- **Fix:** None. `restore` warns that the source may end early, and the runbook says so.
- **Test:** `test_restore_without_manifests_reads_a_trimmed_log`, an expected failure.
- **Considered, and not built:** Executing the remaining log on a state that is rebuilt from the history. The index could
  be found by content, but whether a command executes also depends on the stream table and the deduplication window,
  which the history lacks. A wrong guess would give acknowledged writes other positions or replies, and nothing could
  detect that. Stopping at the first uncertain batch recovers nothing, since any segment may be of a superseded
  generation.
