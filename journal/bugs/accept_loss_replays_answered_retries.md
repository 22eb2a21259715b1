# Giving up request IDs rewrote acknowledged writes (partly open)

- **Found by:** A tester model.
- **Symptom:** Clients had retried old IDs after the last checkpoint, and got the original replies. After `accept-loss`
  had given up those IDs, 240 debits applied twice, and an acknowledged `ok` became `insufficient_funds` at another position.
- **Cause:** The log after the checkpoint is executed again, now without the IDs. A rebuilt or transferred checkpoint
  cleared the execution hashes, and an entry with only retries had none.
- **Fix:** One rule: no replay changes an entry's effect. Every executed entry has a hash, and only a discarded state
  clears them. The replica stops before it commits the first entry that differs.
- **Cost:** In this case the cluster stays down until the operator restores a backup or deletes the hashes. The latter
  gives the changed replies under the same `log_id`. An entry with only reads now also writes 24 bytes. Not measured.
- **Rejected:** Reproducing the first execution. Nothing records which commands of the log were retries.
- **Still open:** Entries [without a hash](changed_program_replays_acknowledged_commands.md) are not checked. A tester
  model showed it with a source that had been stopped during the retries, so `accept-loss` now prefers the replica with the
  newest hash. A lagging or empty replica can still fetch the checkpoint before that source stops, and serve the changed replies.
  `accept-loss` also exits with 0 before its source stops, since it does not wait for the replay. No fix was tried.
- **Tests:** `test_replay_without_the_ids_executes_no_answered_retry`, `test_source_is_a_replica_that_can_check_its_replay` and
  `ChangedProgramTest.ReplayStopsAtAnEntryThatHadNoEffectBefore`, which fails if an entry without a write has no hash.
  The expected failures are `test_replica_without_hashes_executes_no_answered_retry` and
  `test_accept_loss_fails_if_its_source_stops_at_an_answered_retry`.
