# After an interrupted `accept-loss`, the peers served with the given-up request IDs

- **Found by:** The model that wrote [the count of accepted losses](returned_replica_keeps_given_up_ids.md), from the code.
- **Symptom:** The source gave up IDs and stopped before a peer had its checkpoint. The peers restarted, one with an intact
  directory that was put back, and answered retries. The returned source executed those retries and logged `diverged`. The
  peers then waited for its checkpoint, so the cluster stayed down. The run showed no changed reply.
- **Cause:** Only the source's disk recorded the loss.
- **Fix:** One rule: every peer stores the new count in `id-loss-plan` before the source gives up an ID, and requires it
  of itself and the others. The plan ends when the peer has that count, when `accept-loss` sees that the source has kept
  its IDs, or when the source has restarted without the count.
- **Cost:** One durable write on each peer. If the command is interrupted before the source has given up its IDs, the
  peers execute nothing until it is repeated or the source restarts.
- **Limit:** A majority of directories from before the command has no record of it, as with any rollback of a majority.
- **Rejected:** Letting the state that has executed more entries win. Both sides can have served, since a replica votes
  without executing.
- **What failed:** In the first test, the peer had heard of the empty directory, so the saved one counted as outdated and never voted.
- **Test:** `test_source_of_an_interrupted_accept_loss_changes_no_reply`.
- **Later change:** [Only a restore discards IDs](../request-id-loss.md). `test_given_up_ids.py` and `test_earlier_id_loss.py`
  have the current tests.
