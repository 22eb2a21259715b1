# A replaced log took over again after a renewal

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The voters resumed from snapshots that preceded a switch to the standby. When the standby returned, they
  became its learners, and an acknowledged credit read as 0.
- **Cause:** `GenerationManager::is_own_log` accepted any generation of a log that the own one had replaced, although
  its seal followed the renewal point. The proxy adopted any later generation.
- **Fix:** A seal of an ancestor counts only up to the branch point; see [the lineage rules](../membership-lineage.md).
  The returning member finds the renewed log serving, and stops with its data. A proxy remembers the logs that its own
  replaces.
- **Cost:** A proxy must be restarted to return to a replaced log with other members.
- **Test:** `LineageScenario.StandbyOfAReplacedLogDoesNotTakeOverAgain`, `RenewalDoesNotStopAServingMajority`.
