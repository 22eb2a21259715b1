# `member remove` did not wait for the history of a learner that was loading its disk

- **Found by:** A tester (a model), in the fix of [this bug](voters_ignore_history_of_learners.md).
- **Symptom:** The last copy of some entries was removed.
- **Cause:** The wait for the voters took the loading learner for unreachable. The later survey waited for it, but
  compared only logs.
- **Fix:** The wait is repeated after the survey.
- **Cost:** None.
- **Test:** `test_removal_waits_until_the_voters_have_the_learners_history[True]`.
