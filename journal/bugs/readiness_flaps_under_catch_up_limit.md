# A slow replica's readiness flapped under the leader's limit

- **Found by:** A model, in the simulator: a stricter scenario failed with three of eight seeds.
- **Symptom:** A replica for which [the leader limits the rate](rebuilt_replica_never_catches_up.md) caught up, and was
  then not ready in about a fifth of the samples while it stayed slow.
- **Cause:** The limit holds the lag at 500 ms. `LagMonitor` had one sample in flight, so its age reached twice the lag,
  which is the bound for readiness.
- **Fix:** It starts a sample every 20 ms, whether or not the previous one has ended.
- **Cost:** Up to 100 samples in memory. Only the status and the metrics depend on them.
- **Tests:** `CatchUpThrottleScenario.ReplicaStaysReadyUnderTheLimit` was the expected failure. The two scenarios of a
  catch-up again sample their end once a second, and again check that a ready replica lacks less than a second of load.
  With 16 seeds, no readiness check failed. Three failed the bound of 125 entries, which is the lag that the limit aims
  at: it swings between about 90 and 140.
- **Tried without success:** A bound of 350 ms, with which all eight seeds abandoned the limit.
- **Later:** Release 0.4.0 removed that limit; see [catch-up.md](../catch-up.md#the-throttles).
