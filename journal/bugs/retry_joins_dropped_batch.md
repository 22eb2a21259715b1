# After a change of `log_id`, a retry joined a dropped batch

- **Found by:** An independent tester (a model).
- **Symptom:** The retry timed out after 5 s, while the proxy served other commands.
- **Cause:** The submitter dropped its pending batches, and the batcher kept them with their joinable requests.
- **Fix:** The batcher drops its batches too.
- **Test:** `Scenario.RetryAfterAChangeOfTheLogJoinsNoDroppedBatch`.
