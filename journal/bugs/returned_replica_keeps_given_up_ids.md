# A replica that missed the giving up of request IDs kept them

- **Found by:** A tester model.
- **Symptom:** It rejoined as ready, and deduplicated a retry that the majority executed. Replies then depended on the leader.
- **Cause:** `accept-loss` changes the deduplication index outside the log, and the state hash does not cover the index.
- **Fix:** It gives up no ID while a replica is unreachable, or has a usable state. That replica may also supply the IDs.
- **Second fix:** A directory that was put back still kept its IDs, and by the code so did an empty replica that fetched
  the log from its first entry. Heartbeats now carry the state's count of accepted losses, and the highest count that the sender has heard.
  A replica with a lower count executes nothing, and fetches the checkpoint of a peer with the highest.
- **Cost:** A replica whose machine is gone must first be started on an empty directory. Heartbeats have two more fields,
  in message version 7. If the source stops before a peer has its checkpoint, nothing executes until it runs again, if
  necessary on an empty directory.
- **Later fixes:** A peer stored the count only with that checkpoint, which [an interruption](interrupted_accept_loss_splits_request_ids.md)
  showed. A [rebuild](rebuild_regains_given_up_ids.md) could bring the IDs back under the same count.
- **Rejected:** A new epoch, since a replica keeps its state if its log hash matches. A mark in the state hash, since the
  replicas that still wait for the new checkpoint would outvote its source. A log entry, since a returned replica would
  execute the batches between the loss and that entry with its IDs.
- **Tests:** `test_ids_are_not_given_up_while_a_replica_is_unreachable`, `test_directory_that_is_put_back_keeps_no_given_up_id`
  and `PeerRepairTest.StateWithGivenUpIdsExecutesNothingUntilItIsReplaced`.
- **Later change:** [Only a restore discards IDs](../request-id-loss.md). `test_given_up_ids.py` and `test_earlier_id_loss.py`
  have the current tests.
