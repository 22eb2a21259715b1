# `accept-loss` resumed from an unrelated checkpoint of an earlier release

- **Found by:** A tester model.
- **Symptom:** A disk without `wal/` and without `identity.lineage`, such as one of 0.1.0 or 0.2.0, became the source.
  The intact disk dropped its 30 acknowledged writes.
- **Cause:** [The check for unrelated logs](accept_loss_takes_unrelated_checkpoint.md) read only `identity.lineage`.
- **Fix:** It falls back to the manifest's `log_id`. A checkpoint that names no log counts as one of 0.1.0.
- **Tests:** `test_accept_loss_refuses_a_checkpoint_of_an_unrelated_log` and
  `test_accept_loss_refuses_an_unrelated_checkpoint_of_0_1_0`.
