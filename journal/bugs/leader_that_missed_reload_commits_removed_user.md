# A leader that had missed a reload served a proxy that had missed it too

- **Found by:** A tester model, on the fix of `proxy_that_missed_reload_keeps_user`.
- **Symptom:** `reload` exited with 0, and a proxy that reached only that leader committed a removed user's write.
- **Cause:** A proxy needs no majority of its own to commit, and replicas did not exchange reload IDs.
- **Fix:** Each replica sends its IDs to the others, at their first message and then twice a second.
- **Cost:** That message.
- **Test:** `test_replica_that_missed_the_reload_passes_it_on_too`. It fails with the earlier code.
- **Tried without success:** Nothing.
