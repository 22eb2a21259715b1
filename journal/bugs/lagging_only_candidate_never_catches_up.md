# The only possible leader lagged, and never started a catch-up

- **Found by:** A tester model, on 6dfbf6b.
- **Symptom:** Two zones were cut from each other, and the leader and one follower were down. The one replica that
  reached a majority had missed 180 MB. Nothing committed for the whole observation of 60 s.
- **Cause:** A replica is no candidate while a peer's base index exceeds its commit point. Only `LogFetcher` started a
  catch-up, from the leader's heartbeat. So the catch-up needed a leader, and the election needed the catch-up.
- **Fix:** A replica that suspects the leader catches up to the highest base index of its connected peers. Only peers in
  its view and epoch count, since another one may hold an abandoned log.
- **Cost:** A lagging replica reads its peers' disks during a failover, instead of just after it.
- **Limit:** A replica that has not been normal since an `accept-loss` is no candidate, and still needs a leader.
- **Test:** `PartialCutScenario.OnlyCandidateCatchesUpWithoutALeader`.
