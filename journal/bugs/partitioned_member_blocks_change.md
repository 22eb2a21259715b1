# A partitioned member blocked `--allow-absent`

- **Found by:** a developer (a model), as a known issue.
- **Symptom:** The change was refused after 30 s. `member add` reported a failure after its commit.
- **Cause:** Only a member that did not answer the command counted as absent.
- **Fix:** So does one that makes no progress for 5 s. A change that keeps the voters needs only a serving majority
  afterwards.
- **Cost:** 5 s before and after the change.
- **Test:** `test_allow_absent_accepts_a_partitioned_member`, `test_learner_is_removed_beside_a_partitioned_voter`.
