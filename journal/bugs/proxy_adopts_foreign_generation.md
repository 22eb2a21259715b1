# One foreign disk took the proxies away from a serving majority

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The proxy adopted the disk's later generation, and answered `TIMEOUT` until its restart.
- **Cause:** A proxy adopted every superseding Membership, whatever its log.
- **Fix:** `ProxyMembershipSelector` adopts one of its own log, or that of a log which serves in its place.
- **Cost:** A proxy runs one discovery at its start and after each change of the log.
- **Test:** `LineageScenario.DiskOfAnUnrelatedLogWithALaterEpochStops`.
