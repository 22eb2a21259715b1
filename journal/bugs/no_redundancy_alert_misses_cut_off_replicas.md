# `CidrelNoRedundancy` missed replicas that were cut off

- **Found by:** A tester model.
- **Symptom:** With two of five replicas partitioned, the alert's expression stayed false.
- **Cause:** `replica_is_normal` exported only the protocol state, which an isolated follower keeps.
- **Fix:** It is 0 while the replica suspects the leader, or the leader does not hear it. The alert's expression is
  unchanged.
- **Test:** `PartialFailureScenario.FollowersThatAreCutOffDoNotCountAsRedundancy`. It fails if the gauge ignores the
  connection.
