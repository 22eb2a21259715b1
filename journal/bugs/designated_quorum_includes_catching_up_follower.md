# The designated quorum changed every 200 ms after an accepted loss

- **Found by:** A tester model, in the logs of a cluster with `protocol.fast_quorum = "designated"`.
- **Symptom:** The leader started about 20 views in a row while two replicas caught up.
- **Cause:** A view change cancels the catch-up of a replica whose state is from before the loss. It then reported no lag,
  so the leader chose it for the quorum. Its catch-up started again, and the leader needed another view to replace it.
- **Fix:** A follower in a view change also counts as unavailable if its log ends before the leader's log in memory begins.
- **Cost:** None seen.
- **Test:** `PartialFailureScenario.DesignatedQuorumExcludesAFollowerThatLacksTheTrimmedLog`. Without the fix, one of its
  two seeds has eight view changes in 2 s.
