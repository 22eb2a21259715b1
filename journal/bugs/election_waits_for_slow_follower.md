# An election waited for a slow follower

- **Found by:** A tester model.
- **Symptom:** With 3 s of delay on the follower that was next in view order, a failover took 6.1 s.
- **Cause:** A candidate waited for the round trip of each better-ranked rival, and the rank ignored round trips.
- **Fix:** A replica whose round trip to a majority exceeds four times another's plus 50 ms ranks after it, in handovers
  too. The wait for each rival has the same bound. The script's failover takes 0.1 s.
- **Tests:** `PartialFailureScenario.ElectionDoesNotWaitForASlowFollower` and `HandoverAvoidsASlowFollower`.
