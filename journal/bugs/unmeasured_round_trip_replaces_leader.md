# An unmeasured round trip replaced the leader

- **Found by:** A developer model, by reading.
- **Symptom:** In the simulator, a leader 280 ms from its only follower resigned, although that follower had no better
  link.
- **Cause:** A round trip is 0 until it is measured. A follower that heard a peer but got no echo from it reported 0 as
  its round trip to a majority, and `update_link_timer` took that for better than the leader's.
- **Fix:** Unmeasured links do not count towards that round trip, and 0 is never better. There is no cost.
- **Test:** `PartialFailureScenario.UnmeasuredRoundTripOfAFollowerDoesNotReplaceTheLeader`.
