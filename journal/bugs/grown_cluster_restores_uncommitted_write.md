# `restore` confirmed uncommitted writes of a grown cluster

- **Found by:** An independent tester (a model).
- **Symptom:** From the directory of a deposed founder, `restore` executed a debit that never committed, without a
  warning.
- **Cause:** It took the count of voters from the file `identity`, which only a start updates.
- **Fix:** The whole log counts as committed only if the stored Membership has this replica as its only voter.
- **Cost:** None.
- **Test:** `test_founder_of_a_grown_cluster_does_not_confirm_its_whole_log`. It fails with release 0.4.0.
