# A proxy resent pending batches into a new log

- **Found by:** A tester model, on a204583.
- **Symptom:** After `accept-loss`, a command that was chosen by reading the old log took effect in the new one.
- **Cause:** The submitter treated a change of log like a change of view.
- **Fix:** It drops its pending batches. The proxy already closed their connections.
- **Cost:** None.
- **Test:** `LossScenario.PendingBatchIsNotResentIntoTheNewLog`.
- **Tried without success:** Nothing.
