# A snapshot from before two moves stopped as `diverged`

- **Found by:** A tester model, on bdd580a.
- **Symptom:** The restored replica did not recover, although its log was a prefix of the served one.
- **Cause:** A lineage kept only its newest renewal point.
- **Fix:** It keeps the last eight. A disk of an earlier log recovers if it ends at or before its log's point, and
  otherwise stops. An older disk still stops.
- **Cost:** Up to 350 bytes in a heartbeat.
- **Test:** `RenewalScenario.DiskFromBeforeTwoRenewalsRecoversUnlessItHasLaterWrites`.
- **Tried without success:** Nothing.
