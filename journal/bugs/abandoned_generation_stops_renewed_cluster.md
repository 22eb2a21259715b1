# An original disk made every disk of a renewed cluster incomplete

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** One voter's original disk, from after a `member add` that the snapshots lacked, stopped all commits.
- **Cause:** `GenerationManager::is_own_log` accepted any generation of a log that the own one had replaced, although
  its seal followed the renewal point.
- **Fix:** A seal of an ancestor counts only up to the branch point; see [the lineage rules](../membership-lineage.md).
  The returning member finds the renewed log serving, and stops with its data.
- **Cost:** None known.
- **Test:** `LineageScenario.OriginalDiskOfAnAbandonedGenerationStops`.
