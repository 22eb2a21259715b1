# A peer that missed the withdrawal of an ID loss plan stops a serving cluster

- **Found by:** A tester model. It is a regression of the fix for an [interrupted `accept-loss`](interrupted_accept_loss_splits_request_ids.md).
- **Symptom:** One of five replicas is killed during an `accept-loss` that the source refuses. The files are repaired, and the
  source is restarted. Later the source is down, and three replicas commit. Once the peer returns with its `id-loss-plan`, all
  four report `execution waits for the checkpoint`, and writes get `TIMEOUT`. The tester also saw that, while the peer stays
  down, the other followers execute nothing although the source has restarted.
- **Cause:** Heartbeats carry the plan's count as `peer_id_loss_count`, without its source or boot nonce.
  `require_highest_id_loss_count` requires that count, even from a dead peer's last heartbeat. So replicas that know of the
  withdrawal cannot refute it. Only a heartbeat from the source to the plan's holder ends the plan.
- **Fix:** [Only a restore discards IDs](../request-id-loss.md). A leftover plan delays only the replica that has it.
- **Test:** `test_peer_with_a_withdrawn_id_loss_plan_does_not_stop_commits`.
