# `cluster start` was silent while replicas rejected its key

- **Found by:** A tester model.
- **Symptom:** With a `cluster.keys` from before a rotation, it printed nothing, and would have waited 10 minutes.
- **Cause:** Every replica without a status counted as loading its data, which counts as progress.
- **Fix:** A replica that fails authentication does not. After 15 s the command prints each node's reason.
- **Cost:** None.
- **Test:** `test_start_reports_running_replicas_that_reject_its_key`. It fails with the earlier code.
- **Tried without success:** Nothing.
