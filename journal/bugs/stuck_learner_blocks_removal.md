# A learner that cannot finish its copy blocked the removal of other members

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** `member remove` failed with `no progress for 30 s at replica-4`, also with `--allow-absent`, although the voters had the whole history.
  That learner's disk was too small. Nothing was changed.
- **Cause:** [The wait for a copying learner](removal_ignores_copying_learner.md) did not ask whether only the removed member has the missing entries.
- **Fix:** The command skips that wait if a ready voter without a gap serves the removed member's oldest entry, and has no lower retention limit.
  If a read fails, it waits as before.
- **Test:** `test_learner_with_a_gap_blocks_no_removal_while_a_voter_has_the_history`, which fails with the earlier binary. Its first draft
  timed out once. It took any checkpoint for one that covers the deleted segment, but a new learner has one before the first write.
- **Open:** Another tester (a model) showed that members with one limit and no archive trim at different positions, so the removed one
  often has the oldest entry. The command then still waits, whatever the learner lacks. That case has no attempt and no test.
