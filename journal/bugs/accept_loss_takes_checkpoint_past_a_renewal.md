# `accept-loss` ranked a log that ran past a renewal above the renewed log

- **Found by:** A tester model.
- **Symptom:** One disk of each log was left, and one of the two had lost `wal/`. `accept-loss` resumed from the earlier
  log, and the other disk discarded 100 acknowledged writes.
- **Cause:** [The check for unrelated logs](accept_loss_takes_unrelated_checkpoint.md) accepted any pair in which one log
  replaces the other. A renewal keeps the epoch, so the longer log won.
- **Fix:** `accept-loss` refuses to choose if the earlier log has run past the renewal.
- **Test:** `test_accept_loss_refuses_a_checkpoint_past_a_renewal`.
