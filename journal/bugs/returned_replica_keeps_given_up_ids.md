# A replica that missed the giving up of request IDs kept them (partly open)

- **Found by:** A tester model.
- **Symptom:** It rejoined as ready, and deduplicated a retry that the majority executed. Replies then depended on the leader.
- **Cause:** `accept-loss` changes the deduplication index outside the log, and the state hash does not cover the index.
- **Fix:** It gives up no ID while a replica is unreachable, or has a usable state. That replica may also supply the IDs.
- **Cost:** A replica whose machine is gone must first be started on an empty directory.
- **Still open:** A directory that was moved aside for this, and is later put back, keeps its IDs. By the code, so does an
  empty replica that can still fetch the log from its first entry. The hashes expose either one only at the next
  checkpoint after such a retry.
- **Rejected:** A new epoch, since a replica keeps its state if its log hash matches. A mark in the state hash, since the
  replicas that still wait for the new checkpoint would outvote its source. A full fix needs a log entry that drops the IDs.
- **Tests:** `test_ids_are_not_given_up_while_a_replica_is_unreachable`. The expected failure is
  `test_directory_that_is_put_back_keeps_no_given_up_id`.
