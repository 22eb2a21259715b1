# A damaged `id-loss-plan` prevents a replica's start

- **Found by:** A tester model. The file is new with the fix for an [interrupted `accept-loss`](interrupted_accept_loss_splits_request_ids.md).
- **Symptom:** `accept-loss` is interrupted, and one bit of a peer's `id-loss-plan` is flipped. The replica exits with
  `id-loss-plan is damaged or truncated`, although another peer has an intact copy. The error gives no remedy.
- **Cause:** `load_id_loss_plan` returns every error except `ENOENT`.
- **Fix:** [Only a restore discards IDs](../request-id-loss.md). Of a leftover file, only the existence counts.
- **Test:** `test_source_of_an_interrupted_accept_loss_changes_no_reply`.
