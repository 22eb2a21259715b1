# A proxy never followed a log with a lower generation

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** After a restore from snapshots, a running proxy answered `TIMEOUT` until its restart. A removed founder
  that answered it could also keep it from the voters.
- **Cause:** Memberships were ordered without their log, and a discovery ran only while no member agreed with the node.
- **Fix:** A node discovers whenever its log does not serve. Proxies and empty disks then follow the serving log, also
  to a lower generation.
- **Cost:** Up to 0.9 s until the next discovery.
- **Test:** Each `LineageScenario` that restores snapshots; `EmptyDiskLeavesAnAbandonedGenerationForTheServingOne`;
  `MembershipScenario.RemovedFounderDoesNotKeepAProxyFromTheVoters`.
