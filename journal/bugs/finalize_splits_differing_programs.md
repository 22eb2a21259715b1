# `upgrade finalize` split a serving cluster

- **Found by:** An independent tester (a model).
- **Symptom:** Two builds declared the new version's command differently. After `finalize`, the replicas ignored the
  proxy.
- **Cause:** The survey compared only the highest versions. The settings of a later version were compared only once it
  applied.
- **Fix:** Each node's status has `finalized_settings`, and a difference is an obstacle.
- **Test:** `test_finalize_refuses_builds_whose_new_commands_differ`.
