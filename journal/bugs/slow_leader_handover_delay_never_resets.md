# The delay before a handover doubled for good

- **Found by:** A tester model.
- **Symptom:** In five separate incidents, a slow leader handed over after 2, 4, 8, 16 and 32 s.
- **Cause:** Nothing lowered the backoff before a restart.
- **Fix:** It ends once the replica has led for `protocol.slow_leader_timeout_ms` without a much faster follower, or 128
  such timeouts after its last handover.
- **Test:** `PartialFailureScenario.HandoverDelayIsTheSameInSeparateIncidents`.
