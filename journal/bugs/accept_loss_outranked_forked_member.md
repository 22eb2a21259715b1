# `accept-loss` gave up the commits of a member whose log had forked

- **Found by:** two independent testers (models).
- **Symptom:** Rolled-back voters had committed more batches than they had lost, perhaps only reads. The plan neither refused nor listed
  the writes of their learner, even if `--voters` named it.
- **Cause:** It compared indexes.
- **Fix:** It compares the hash at each member's commit point with the kept log, from the disk if necessary, and refuses if they differ.
- **Cost:** The operator chooses the log, by stopping the member or by moving the other directories away.
- **Test:** `test_accept_loss_refuses_while_a_learner_has_committed_other_entries`.
