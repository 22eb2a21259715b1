# A snapshot of a sole voter deposed the later voters

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** A copy from between `member add` and `set-voters` started first, renewed its log and spent funds again. The two intact voters then stopped.
- **Cause:** Only a rebooted original waited for its learners. A new `log_id` was thought to make a copy harmless.
- **Fix:** A copy waits for them too.
- **Cost:** If one of two or more learners is lost or empty, a moved sole voter needs `accept-loss`.
- **Test:** `test_rolled_back_sole_voter_waits_for_its_learners[True]` failed without the fix.
