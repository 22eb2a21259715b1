# An isolated member kept the seal of a clone

- **Found by:** an independent tester (a model), in the [fix for block-level clones](block_clone_change_stops_original.md).
- **Symptom:** The member waited for that seal for good. After a restart, it passed the seal on to the original's voters.
- **Cause:** A member that reaches no majority must believe an unsolicited seal, since its voters may have moved. Nothing undid that, and only memory
  recorded that the seal was unproven.
- **Fix:** `membership.unproven` records it before the list is stored. The member returns once its log has served in another generation for 1.5 s.
  A voter then recovers, since it has dropped its uncommitted entries.
- **Tests:** `IsolatedLearnerReturnsFromTheSealOfAClone`, `RestartedLearnerReturnsFromTheSealOfAClone` and
  `RestartedVoterReturnsFromTheSealOfAClone` failed without the fix.
