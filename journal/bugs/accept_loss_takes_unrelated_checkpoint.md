# `accept-loss` resumed from the checkpoint of an unrelated log

- **Found by:** A model's review of `check_logs_are_related`, confirmed on real processes.
- **Symptom:** One replica had a directory from before a `format`, without its `wal/`. `accept-loss` chose its longer log,
  and the last replica of the current log discarded its writes.
- **Cause:** A replica without a write-ahead log has no `log_id`, so the check for unrelated logs skipped it.
- **Fix:** Such a replica reports the log that `identity.lineage` or else its manifest names, and `accept-loss` refuses if neither log replaces
  the other. A tester model then found that a log past a renewal still outranked the renewed one, so that is refused too.
- **Limits:** A checkpoint that names no log counts as one of 0.1.0, and all logs of that release have one ID. A manifest
  lists no replaced logs, so it can cause a needless refusal.
- **Tests:** `test_accept_loss_refuses_a_checkpoint_of_an_unrelated_log`, `test_accept_loss_refuses_an_unrelated_checkpoint_of_0_1_0` and
  `test_accept_loss_refuses_a_checkpoint_past_a_renewal`.
