# Giving up request IDs rewrote acknowledged writes

- **Found by:** A tester model.
- **Symptom:** Clients had retried old IDs after the last checkpoint, and got the original replies. After `accept-loss`
  had given up those IDs, 240 debits applied twice, and an acknowledged `ok` became `insufficient_funds` at another position.
- **Cause:** The log after the checkpoint is executed again, now without the IDs. A rebuilt or transferred checkpoint
  cleared the execution hashes, and an entry with only retries had none.
- **Fix:** One rule: no replay changes an entry's effect. Every executed entry has a hash, and only a discarded state
  clears them. The replica stops before it commits the first entry that differs.
- **Second fix:** That left two holes: a replica without hashes could fetch the checkpoint and serve the changed replies, and
  `accept-loss` exited with 0 before its source stopped. Now no ID is given up until the log is known to keep its effects.
  A run's prefix blocks repeat 52 bits of each key, so the source knows which keys it has lost. If an entry after the
  checkpoint names one, the source executes the log on a private copy of the state, and must reproduce a recorded hash at or
  after that entry. `accept-loss` waits for the outcome, and a refusal changes no file.
- **Cost:** After a refusal the cluster stays down until the operator restores a backup, or deletes the hashes and passes
  `--accept-changed-replies`. The latter gives the changed replies under the same `log_id`. The trial execution loads a state
  table, which is a second one on a replica that found the damage while it ran. An entry with only reads now also writes
  24 bytes. None of this was measured.
- **Rejected:** Reproducing the first execution, by a placeholder record for each retried key. Its position and reply are
  lost, and they decide an expiry and the reply to a later capture.
- **Tests:** `test_replay_without_the_ids_executes_no_answered_retry`, `test_accept_loss_fails_if_its_source_stops_at_an_answered_retry`,
  `test_new_ids_after_the_checkpoint_need_hashes_only_if_a_run_is_missing` and
  `ChangedProgramTest.ReplayStopsAtAnEntryThatHadNoEffectBefore`, which fails if an entry without a write has no hash.
- **Later change:** [Only a restore discards IDs](../request-id-loss.md). `test_given_up_ids.py` and `test_earlier_id_loss.py`
  have the current tests.
