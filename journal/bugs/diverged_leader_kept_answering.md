# A leader with another state hash at the same position kept answering

- **Found by:** An independent tester (a model), with a state machine that reads its environment.
- **Symptom:** 30 s after the divergence the leader acknowledged a debit that was `insufficient_funds` after a failover.
- **Cause:** State hashes were compared only at checkpoint boundaries, 64 MiB of log apart.
- **Fix:** Each progress report of the execution thread has the state hash, and that thread reports at every multiple of 256
  entries. A heartbeat's existing digest alternates between the newest hash, which idle replicas share, the newest periodic one,
  which busy replicas share, and the boundary's, which 0.4.0 compares. A different hash now withholds results like a different
  position, so the leader also stops answering while only one follower runs.
- **Cost:** One hash of 40 bytes for each group of commits on the execution thread, and one append to a deque on the ordering thread.
- **Limits:** The leader answers until a follower has executed the entry and sent a heartbeat, within about 150 ms. Followers of
  0.4.0 send only the boundaries' hashes, so they count as agreeing in a dispute. A tester showed that one faulty follower otherwise
  stops a mixed cluster.
- **Rejected:** Only the newest hash. Under load, replicas sample different indexes, and a follower may be far behind.
- **Tests:** `DivergenceTest`, and `test_leader_with_another_state_hash_stops`.
