# Voters that a later generation contradicted resumed under the same `log_id`

- **Found by:** an independent tester (a model), once. It was then reproduced on real processes.
- **Symptom:** All voters were rolled back to before a change of the members, and committed further writes. A late learner stopped them, and
  `accept-loss` refused. After a restart without that learner they served again, with reused positions, and `accept-loss` still refused.
- **Cause:** Only memory recorded that stop. A learner of the same generation makes them mark their disks incomplete.
- **Fix:** So does this stop. `accept-loss` then starts a new log, and the learner saves its writes and joins that.
- **Test:** `test_voters_that_a_later_generation_contradicts_resume_only_under_a_new_log_id` failed without the fix.
