# A returning replica made a proxy reload

- **Found by:** A tester model, on the fix of `proxy_that_missed_reload_keeps_user`.
- **Symptom:** A restarted proxy applied staged files when a replica returned that had missed the last reload.
- **Cause:** The IDs were random, so that replica's older one looked like a missed reload.
- **Fix:** IDs increase: the command takes its clock, and a replica raises an ID that is below a stored one. A proxy
  ignores those below the highest that a replica has told it.
- **Cost:** After a step back of that clock, proxies reload twice.
- **Test:** `test_replica_with_an_older_reload_causes_no_further_one`. It fails with the earlier code.
- **Tried without success:** Nothing.
