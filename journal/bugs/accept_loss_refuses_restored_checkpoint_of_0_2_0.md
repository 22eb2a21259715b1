# `accept-loss` called a restored checkpoint unrelated to its own log

- **Found by:** A tester model, on [the refusal of unrelated checkpoints](accept_loss_takes_unrelated_checkpoint.md).
- **Symptom:** 0.2.0 had restored a backup and stopped before its next checkpoint. At the upgrade, one replica was intact,
  one had lost `wal/`, and one was empty. `accept-loss` refused, and named a `log_id` that no replica ever had.
- **Cause:** A restore writes a manifest without a `log_id`. Without `identity.lineage`, that counts as a checkpoint of
  0.1.0 and gets the derived ID, while the restored log has a random one.
- **Fix:** A restored manifest has the state's hash as its log hash, and so has the `origin_hash` of each log that begins with
  that state. If they are equal and the replica has no further entry, that log has everything that the replica has.
- **Second fix:** If the other replica has lost `wal/` too, nothing records its origin. It then derives the request hash at the restored position
  from its checkpoint's request IDs, and an equal hash relates the two. If a later ID has expired, or the scan takes over a minute, the refusal
  stays. `test_accept_loss_relates_a_restored_checkpoint_to_a_later_one` was an expected failure before.
- **Rejected:** Skipping the check for such a manifest, as before. An unrelated checkpoint can then displace acknowledged writes.
- **Tests:** `test_accept_loss_accepts_a_restored_checkpoint_of_its_own_log`, which removes `identity.lineage` from a directory
  of this release, and `test_accept_loss_refuses_a_restored_checkpoint_of_another_backup`.
