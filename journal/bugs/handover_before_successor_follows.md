# The leadership rotated without any follower

- **Found by:** Seed 207067 of the simulator, diagnosed by an independent tester (a model).
- **Symptom:** With a `slow_leader_timeout` of 20 ms and no load, each new leader handed over at once, for 37 s.
- **Cause:** An idle leader has no grace period, and its first step of credit included the time before its role. Its
  successor was still in the view change, so it never learned its predecessor, which the guard against circles needs.
- **Fix:** A slow leader hands over only to a replica that follows it, and credit begins with the role.
- **Test:** `SlowLeaderKeepsItsViewUntilTheSuccessorFollows`. The seed has drawn another schedule since.
