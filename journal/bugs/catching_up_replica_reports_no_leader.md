# A replica that was catching up reported that its view had no leader

- **Found by:** A developer model, which ran the process tests while it froze random nodes.
- **Symptom:** After an election that it had missed, a replica said `has no working leader` for its whole transfer,
  while the others served.
- **Cause:** A follower is in the view change until it has the new view's log, and that reason hid the catch-up's.
- **Fix:** The catch-up's reason comes first, unless the replica suspects the leader.
- **Cost:** None.
- **Test:** `test_replica_that_missed_an_election_reports_its_catch_up`, which fails without the fix.
- **Tried without success:** Nothing.
