# A replica without execution hashes replayed answered retries

- **Found by:** A tester model, on [the check of that replay](accept_loss_replays_answered_retries.md).
- **Symptom:** Replica 0 had been stopped while the retries were answered. After `accept-loss`, 160 to 170 credits applied
  twice under the same `log_id`.
- **Cause:** It became the source and had no hashes for the log's tail. Its peers adopted its next checkpoint, so they
  never compared their own.
- **Fix:** The source is the replica with the newest checkpoint or execution hash. `accept-loss` waits until it has the
  whole log, and it [checks that log](accept_loss_replays_answered_retries.md) before it publishes a checkpoint. So no
  peer can fetch one whose replay differs. A source without hashes refuses if an entry names a lost ID.
- **Cost:** The source cannot tell an answered retry from one that was logged during the outage, and refuses both. If a
  whole run is missing, any ID may be lost, so it refuses every ID after its last hash. The operator then restores a
  backup, or passes `--accept-changed-replies`.
- **Rejected:** Withholding the checkpoint until the source's replay has passed its newest hash. That does nothing if the
  last disk is the one without hashes.
- **Tests:** `test_source_is_a_replica_that_can_check_its_replay` and `test_replica_without_hashes_executes_no_answered_retry`.
  The latter expected `accept-loss` to resume. It now requires the refusal, repairs the run, and checks the same balance.
- **Later change:** [Only a restore discards IDs](../request-id-loss.md). `test_given_up_ids.py` and `test_earlier_id_loss.py`
  have the current tests.
