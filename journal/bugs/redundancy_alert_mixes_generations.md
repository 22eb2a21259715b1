# `CidrelNoRedundancy` counted learners and outdated voters

- **Found by:** An independent tester (a model).
- **Symptom:** By reading: a cut-off voter of an earlier generation silenced it, and a pending voter or a standby region
  fired it.
- **Cause:** The rule summed every replica of a `cluster_id`.
- **Fix:** It leaves out learners, and replicas below the highest generation.
- **Test:** A case in `tests/cluster/alerts_test.yml`.

## Two logs of one generation (partly open)

- **Found by:** A second reader (a model).
- **Symptom:** After `accept-loss`, a cut-off voter of the replaced log silenced the alert. With a later generation, it fired the alert instead.
- **Fix:** Replicas are ranked by the epoch in `replica_view` first, which every release exports.
- **Still open:** A log that resumed from copies of most directories has the epoch and the generation of the original. No metric tells them apart.
- **Tests:** The clusters `equal` and `later` in `alerts_test.yml`, which both fail without the fix.
  `test_redundancy_alert_omits_a_cut_off_voter_of_a_copied_cluster` is the expected failure.
