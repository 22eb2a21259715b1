# `expire` released a hold in a new log

- **Found by:** A tester model, on a204583.
- **Symptom:** After `accept-loss` during a release, it exited with 0, and the new log's first write freed a hold whose
  capture had been lost.
- **Cause:** It checked `log_id` in a separate call, and the client retried on a new connection unchecked. The proxy
  also resent its pending batch into the new log.
- **Fix:** One rule on each side: the client verifies an expected `log_id` on every new connection before it sends
  anything, and a proxy drops pending batches when the log changes (`rewind_keeps_lost_entry_before_resent_batch`).
- **Cost:** One `INFO` for each connection.
- **Test:** `test_statements.py::test_client_sends_nothing_to_another_log` and
  `LossScenario.PendingBatchIsNotResentIntoTheNewLog`. The scenario fails if the proxy keeps its pending batches.
- **Tried without success:** With the client's check alone, the script still showed the bug.
