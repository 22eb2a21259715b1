# The backoff of the catch-up limit doubled for good

- **Found by:** A model, by reading, and confirmed in the simulator.
- **Symptom:** Each [abandoned limit](catch_up_limit_never_ends_with_jitter.md) doubled the period in which that replica
  got no limit, also in separate incidents. After six, it could lag for 16 minutes without the leader's help.
- **Cause:** Only a restart of the replica or a new leader reset the count of failures.
- **Fix:** The period is 30 s again if the next limit starts more than one period after the end of the last.
- **Cost:** Intermittent jitter causes more attempts, each of which lowers the rate for several seconds.
- **Test:** `CatchUpThrottleScenario.BackoffDoublesOnlyWithinOneIncident`.
