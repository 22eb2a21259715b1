# A slow replica's readiness flaps under the leader's limit (open)

- **Found by:** A model, in the simulator: a stricter scenario failed with three of eight seeds.
- **Symptom:** A replica for which [the leader limits the rate](rebuilt_replica_never_catches_up.md) catches up, and is
  then not ready in about a fifth of the samples while it stays slow.
- **Cause:** By reading: the limit holds the lag at 500 ms. `LagMonitor` has one sample in flight, so its age reaches
  twice the lag, which is the bound for readiness.
- **Tried without success:** A bound of 350 ms, with which all eight seeds abandoned the limit. Overlapping samples in
  `LagMonitor` were not tried.
- **Test:** `CatchUpThrottleScenario.KnownIssueReadinessFlapsUnderTheLimit` expects the failure.
