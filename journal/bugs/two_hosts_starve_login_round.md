# Two hosts that retried wrong passwords starved a third host's login

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** It had no reply in 20 s, while the two got 147 refusals.
- **Cause:** A host without a queued attempt joined the current round, so two hosts that alternated never let it end.
- **Fix:** Every attempt joins a later round than the current one.
- **Cost:** A login waits for the rest of the current round, which has at most about one hash for each host.
- **Test:** `LoginIsolationTest.HostsThatRetryDoNotKeepARoundOpen`. It fails with the earlier code.
- **Tried without success:** Nothing.
