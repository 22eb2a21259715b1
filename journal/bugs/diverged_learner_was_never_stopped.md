# A learner's state was never compared with the voters'

- **Found by:** An independent tester (a model).
- **Symptom:** Diverged learners stayed `ready`, and after a planned switch a retry got another reply.
- **Cause:** Only heartbeats had state hashes, and a learner gets none.
- **Fix:** A learner asks the voters for a digest every 50 ms, and stops if a majority of them differs.
- **Cost:** Two small datagrams for each voter and learner in that interval. Voters of 0.4.0 count the request as invalid.
- **Test:** `test_learner_with_another_state_hash_stops`.
