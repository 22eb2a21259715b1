# Crashes in a renewal stopped a majority, or a replica as `diverged`

- **Found by:** Simulated crashes and a review of bdd580a.
- **Symptom:** A replica stopped or refused to start. By the code, a majority could also wait forever for two final IDs
  to agree, or for a lower-numbered replica.
- **Cause:** A leader made its `log_id` final alone, and only the lowest upgraded replica drew one.
- **Fix:** The ID is decided like the log: the proposal of the highest view prevails, and it is final once a majority
  has durably installed that view. No proxy, entry or checkpoint uses it earlier. Every upgraded replica may draw.
- **Cost:** One more round of heartbeats in a renewal.
- **Test:** `RenewalScenario.MajorityFinishesARenewalAfterCompetingLeaders`,
  `UpgradeDoesNotWaitForAReplicaWithoutAMajority` and `CrashesDuringAnUpgradeLoseNothing`.
- **Tried without success:** Nothing.
- **Checked later:** `UpgradeDoesNotWaitForAReplicaWithoutAMajority` fails in all 6 seeds if only the lowest replica draws.
