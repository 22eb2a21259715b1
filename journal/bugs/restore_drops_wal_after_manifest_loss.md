# Without both manifests, `restore` could not use a trimmed `wal/`

- **Found by:** A tester model.
- **Symptom:** With both manifests damaged, the source ended at position 700 of 800, although `wal/` was intact.
- **Cause:** The log holds batches, and not their outcomes. Those depend on the position, the stream table and the
  deduplication window at the log's start, which only a manifest recorded.
- **Fix:** The restore infers all three.
  - *Position:* a write's command and proxy time identify its batch, so the writes that the log and the history share
    align them. The history is executed up to the first one, and the log from there. It must reproduce every common entry.
  - *Streams:* a batch whose known position follows that start was built after it, so every segment that could supersede it
    is in the log. A slot is exact from such a segment on, if that is independent or has a common write. The restore ends
    before the first write in any other slot, and warns.
  - *Window:* the state files have its record. If they are unreadable, the restore assumes that none was ever set. That
    record is part of the state hash, so one equal hash in `execution-hashes-*` proves it.
- **Cost:** One more execution of the history, and the unsealed log and up to 4096 sealed entries in memory.
- **Tests:** `test_restore_without_manifests_reads_a_trimmed_log`, an expected failure before, and `LogAlignmentTest`. Six
  runs with three replicas and six pipelining clients restored every entry, two of them after a start had orphaned the history.
  `test_restore_without_manifests_and_state_files_reads_a_trimmed_log` fails without the proof by hash.
- **Later change:** The restore only warned if the window was lost or changed, or if the log shared fewer than two batches with
  the history. A missing state file made the window count as unset. Now all three inferences are estimates, and only an
  execution hash [confirms a write](../unconfirmed-writes.md). That removed the proofs of the start and of each stream slot.
- **Rejected:** A third copy of the manifest, which only changes the count of files to lose.
