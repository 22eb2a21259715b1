# A disk of an unrelated log with a higher epoch stopped a cluster

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** After a new `format`, one earlier disk made the other voters incomplete.
- **Cause:** `is_own_log` accepted any higher epoch before it looked at the log IDs.
- **Fix:** A higher epoch counts only from an established log that replaces the own one; see [the lineage
  rules](../membership-lineage.md).
- **Cost:** None known.
- **Test:** `LineageScenario.DiskOfAnUnrelatedLogWithALaterEpochStops`.
