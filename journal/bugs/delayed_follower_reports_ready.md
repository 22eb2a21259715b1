# A follower that was 3 s behind was ready

- **Found by:** A tester model.
- **Symptom:** With 3 s of delay on messages to a follower, it reported `ready` and `replica_is_behind` 0.
- **Cause:** `LagMonitor` added four round trips, of up to 10 s each, to its limit of one second.
- **Fix:** The allowance is at most one second, and a follower whose round trip to the leader is a second or more is not
  ready. It cannot tell which direction is slow, so this includes a symmetric link of 500 ms. It still votes.
  `lag_commands` still compares with the heartbeats that have arrived.
- **Test:** `PartialFailureScenario.FollowerThatReceivesMessagesLateIsNotReady`.
