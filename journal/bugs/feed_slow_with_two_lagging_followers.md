# Two lagging followers slowed every `LOG.READ` at the tail

- **Found by:** A tester model, on a204583.
- **Symptom:** A blocked reader woke after a median of 276 ms instead of 10.
- **Cause:** Sources were ordered by round trip alone.
- **Fix:** Already fixed in bdd580a: replicas whose commit position lags are asked last. The script measured 16 ms on a
  loaded host.
- **Cost:** None.
- **Test:** `Scenario.LogReadsAvoidFollowersWhoseExecutionLags`. It fails if the order of sources ignores the lag.
- **Tried without success:** Nothing.
