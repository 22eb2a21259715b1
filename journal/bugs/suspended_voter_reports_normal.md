# A suspended voter reported `replica_is_normal`

- **Found by:** An independent tester (a model).
- **Symptom:** `CidrelNoRedundancy` stayed silent while a voter could not store the Membership.
- **Cause:** The metrics came from the previous generation's `Replica`, which is no longer polled.
- **Fix:** `GenerationManager::report_metrics` clears the role gauges while the member is suspended, and takes
  `configured_replicas` from the Membership, which also corrects it on a pending voter.
- **Cost:** None.
- **Test:** `test_voter_that_cannot_store_the_membership_is_not_normal`. It fails with release 0.4.0.
