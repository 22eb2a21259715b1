# An unanswered read of a lost request ID makes `accept-loss` refuse (open)

- **Found by:** A tester model.
- **Symptom:** During the outage, `REQUEST.GET` for a lost ID times out. `accept-loss` then reports that the entry `may retry
  a lost request ID`, and asks for `--accept-changed-replies`, although no write was retried.
- **Cause:** The [check of the log](accept_loss_replays_answered_retries.md), which introduced this, scans all of a batch's
  `request_keys`, including those of reads.
- **Not tried, for lack of time:** Skipping the keys of reads. A lost record can defer a read, which can change the execution
  of later commands. So only reads that cannot be deferred could be skipped without further proof. The refusal changes no data.
- **Test:** `test_unanswered_read_of_a_lost_id_does_not_block_accept_loss`, expected to fail. It passes without the reads of lost IDs.
