# `member remove` did not wait for a learner that copied from the removed one

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** The voters had a retention limit. The learner without one was replaced by the runbook, and its successor lacked 75% of the history.
- **Cause:** The command read only the voters' status.
- **Fix:** It also waits while a remaining, running learner transfers state, copies history or names the removed one as a holder. A learner
  that only lags is left after 5 s.
- **Test:** `test_removal_waits_for_a_learner_that_copies_what_the_voters_have_trimmed`, which fails with the earlier binary.
