# A learner that cannot finish its copy blocks the removal of other members (open)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** `member remove` failed with `no progress for 30 s at replica-4`, also with `--allow-absent`, although the voters had the whole history.
  That learner's disk was too small. Nothing was changed.
- **Cause:** [The wait for a copying learner](removal_ignores_copying_learner.md) does not ask whether only the removed member has the missing entries.
- **Tried:** Nothing, and it has no test. That wait stays, since the earlier bug lost history.
