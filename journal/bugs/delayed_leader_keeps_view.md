# A leader whose link delay grew gradually kept its view

- **Found by:** A tester model.
- **Symptom:** With a delay towards the leader that rose to 5.5 s in steps of 100 ms, every write got `TIMEOUT`.
- **Cause:** Heartbeats arrived without a gap, and a handover needed a faster disk too.
- **Fix:** A replica whose round trip to a majority exceeds both 250 ms and four times another's plus 50 ms for a second
  resigns, and ranks last in elections. An operator therefore cannot keep the leadership at such a site.
- **Test:** `PartialFailureScenario.LeaderWhoseDelayGrowsGraduallyIsReplacedOnce`.
