# An accepted loss deleted intact checkpoints before their replacement existed

- **Found by:** An independent tester (a model).
- **Symptom:** After `accept-loss`, learners and lagging new voters deleted their checkpoints at once. The source's had
  one flipped bit, so those request IDs were lost.
- **Cause:** A replica that cannot verify its log against the new one discards its state, and the discard freed the
  files.
- **Fix:** The discard renames the manifest to `manifest-replaced`, which keeps its files until the next checkpoint is
  published. Any member may read them by digest, or ask for their records (`checkpoint.read_records`). Those may be of
  another log, so a run that they complete counts only if it has the damaged file's digest. Learners supply files and
  records in the same way.
- **See also:** [the download before the discard](takeover_leaves_one_copy_of_state.md).
- **Rejected:** Verifying a lagging log instead of discarding it. That helps only a prefix of the new log, and changes
  the view change.
- **Cost:** The disk holds two checkpoints during the transfer. An exhausted disk gives the replaced one up, as before.
- **Limit:** A state file is repaired only from an identical copy, or from the source's memory. A run whose newest
  positions are in neither a replaced checkpoint nor the history stays lost.
- **Test:** `ReplacedCheckpointTest`. `DiscardedStateNeverReturns` now expects the removal after the next checkpoint.
