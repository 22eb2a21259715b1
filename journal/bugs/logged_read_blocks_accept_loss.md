# An unanswered read of a lost request ID makes `accept-loss` refuse

- **Found by:** A tester model.
- **Symptom:** During the outage, `REQUEST.GET` for a lost ID times out. `accept-loss` then reports that the entry `may retry
  a lost request ID`, and asks for `--accept-changed-replies`, although no write was retried.
- **Cause:** The [check of the log](accept_loss_replays_answered_retries.md), which introduced this, scans all of a batch's
  `request_keys`, including those of reads.
- **Fix:** [Only a restore discards IDs](../request-id-loss.md). It ignores reads that cannot be deferred, and any other
  read affects only later writes.
- **Test:** `test_unanswered_read_of_a_lost_id_does_not_block_the_restore`.
