# A replica without execution hashes replays answered retries (partly open)

- **Found by:** A tester model, on [the check of that replay](accept_loss_replays_answered_retries.md).
- **Symptom:** Replica 0 had been stopped while the retries were answered. After `accept-loss`, 160 to 170 credits applied
  twice under the same `log_id`.
- **Cause:** It became the source and had no hashes for the log's tail. Its peers adopted its next checkpoint, so they
  never compared their own.
- **Fix:** The source is the replica with the newest checkpoint or execution hash.
- **Still open:** A lagging or empty replica can fetch the source's checkpoint before the source stops, and replays
  unchecked. The source would have to withhold it until its replay has passed its newest hash. That was not built.
- **Tests:** `test_source_is_a_replica_that_can_check_its_replay`. The expected failure is
  `test_replica_without_hashes_executes_no_answered_retry`.
