# A leader never adopted the replacement of its damaged checkpoint

- **Found by:** The simulator, in seed 24715 on 0ca5ef5. Seed 32565 on 8167d2e had the same symptom.
- **Symptom:** Two connected replicas of three committed nothing for 20 s. The leader executed nothing, and the other
  logged `transfer_interrupted` for a call to the third, cut-off replica every 4.3 s. Only the return of that replica
  ended the stall.
- **Cause:** A replica with a damaged checkpoint fetched a later one, and was elected before it had adopted it. Only
  other roles adopted checkpoints, so a stalled leader relied on a successor. The only candidate was fetching that same
  checkpoint and the history before it, which the leader had staged, but serves only after the adoption. The timeouts
  were a consequence: the cut-off replica was the only other holder.
- **Fix:** Every role adopts a transferred checkpoint under the same condition. A leader thereby becomes a follower of
  its own view, as after a restart, and a view change follows.
- **Cost:** One view change. It is unnecessary if a new leader could have executed up to the checkpoint itself, and
  the checkpoint arrives while it has no committed entry to execute. The outage in this seed is still 4.6 s, of which
  4 s are one call timeout.
- **Test:** `SalvageScenario.LeaderAdoptsTheReplacementOfItsDamagedCheckpoint`. The seed passes on 0ca5ef5 with the fix.
- **Not chosen:** Serving staged history. The leader would still execute nothing until its successor had caught up.
