# A replica confirmed a reload before it had stored it

- **Found by:** A tester model, on the fix of `proxy_that_missed_reload_keeps_user`.
- **Symptom:** After `kill -9` of the replicas just after `reload` had exited with 0, a cut-off proxy kept a removed user.
- **Cause:** The file was written in the background.
- **Fix:** The call waits for the write, and fails with it.
- **Cost:** `reload` waits for a flush, or up to 6 s for a stalled replica.
- **Test:** `test_reload_fails_if_no_majority_can_store_it_for_a_proxy_that_is_down`. It fails with the earlier code.
- **Tried without success:** Nothing.
