# `CidrelNoRedundancy` counted learners and outdated voters

- **Found by:** An independent tester (a model).
- **Symptom:** By reading: a cut-off voter of an earlier generation silenced it, and a pending voter or a standby region
  fired it.
- **Cause:** The rule summed every replica of a `cluster_id`.
- **Fix:** It leaves out learners, and replicas below the highest generation.
- **Test:** A case in `tests/cluster/alerts_test.yml`.
