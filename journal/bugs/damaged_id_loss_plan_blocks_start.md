# A damaged `id-loss-plan` prevents a replica's start (open)

- **Found by:** A tester model. The file is new with the fix for an [interrupted `accept-loss`](interrupted_accept_loss_splits_request_ids.md).
- **Symptom:** `accept-loss` is interrupted, and one bit of a peer's `id-loss-plan` is flipped. The replica exits with
  `id-loss-plan is damaged or truncated`, although another peer has an intact copy. The error gives no remedy.
- **Cause:** `load_id_loss_plan` returns every error except `ENOENT`.
- **Fix:** None was tried, for lack of time. Ignoring the file could let the peer serve with IDs that the source has given up.
- **Test:** `test_replica_starts_with_a_damaged_id_loss_plan`, expected to fail. It is not strict, since it must kill the peers
  before they delete their plans.
