# A returning learner stopped a renewed cluster

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** A learner from after the snapshots passed on its generation. All voters adopted it without tokens, and
  nothing committed.
- **Cause:** `GenerationManager::is_own_log` accepted any generation of a log that the own one had replaced, although
  its seal followed the renewal point.
- **Fix:** A seal of an ancestor counts only up to the branch point; see [the lineage rules](../membership-lineage.md).
  The returning member finds the renewed log serving, and stops with its data. Snapshots also ignore a later generation
  of the same voters that only a learner reports.
- **Cost:** None known.
- **Test:** `LineageScenario.LearnerOfAnAbandonedGenerationStopsAndTheRenewedLogServes`,
  `SnapshotsResumeBesideARunningLearnerOfALaterGeneration`.
