# `accept-loss` calls a restored checkpoint unrelated to its own log (open)

- **Found by:** A tester model, on [the refusal of unrelated checkpoints](accept_loss_takes_unrelated_checkpoint.md).
- **Symptom:** 0.2.0 had restored a backup and stopped before its next checkpoint. At the upgrade, one replica was intact,
  one had lost `wal/`, and one was empty. `accept-loss` refused, and named a `log_id` that no replica ever had.
- **Cause:** A restore writes a manifest without a `log_id`. Without `identity.lineage`, that counts as a checkpoint of
  0.1.0 and gets the derived ID, while the restored log has a random one.
- **Fix:** None. The refusal changes nothing, and the error says to move a directory away.
- **Rejected:** Skipping the check for such a manifest, as before. An unrelated checkpoint can then displace acknowledged writes.
- **Test:** `test_accept_loss_accepts_a_restored_checkpoint_of_its_own_log` is an expected failure. It removes
  `identity.lineage` from a directory of this release.
