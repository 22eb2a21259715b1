# `member add` waited without bound for a lagging voter

- **Found by:** an independent tester (a model), as a lead. It was then reproduced on real processes.
- **Symptom:** The change had committed, but the command did not return while one voter stayed over a second behind a steady load.
- **Cause:** It went on without a minority only if that made no progress.
- **Fix:** After the commit, it waits 5 s for a minority that it may do without, whatever its progress.
- **Test:** `test_learner_is_added_beside_a_voter_that_lags_for_good` failed without the fix.
