# A reload by name came too late after the replicas had restarted

- **Found by:** A tester model, on the fix of `proxy_that_missed_reload_keeps_user`.
- **Symptom:** The removed user's queued write committed when the proxy reconnected.
- **Cause:** A restarted replica answered the proxy before it knew its name.
- **Fix:** While it stores a reload by name, a replica ignores a proxy until its announcement has arrived.
- **Cost:** A new proxy then needs one more probe to become ready.
- **Test:** The named case of `test_cut_off_proxy_commits_no_write_of_a_user_who_was_removed`. It fails with the earlier
  code.
- **Tried without success:** Nothing.
