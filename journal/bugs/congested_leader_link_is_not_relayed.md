# A proxy with a slow, lossy link to the leader used no relay

- **Found by:** A tester model.
- **Symptom:** With a delay of 1 s and 10% loss on that one link, about 2,000 commands failed in 15 s.
- **Cause:** A proxy relayed only while the leader was unreachable, and that timeout grows with the link's round trip.
- **Fix:** It also relays once the round trip has exceeded 250 ms for a second, and four times that of a majority plus
  50 ms. It then skips followers that are as distant.
- **Cost:** The leader gets such a proxy's batches twice, and they carry no deadline.
- **Limits:** 200 ms with 30% loss still had 1,146 errors in 15 s, so the limit [is now 100 ms](congested_leader_keeps_view.md).
- **Test:** `PoorLinkScenario.ProxyRelaysAroundACongestedLinkToTheLeader`.
