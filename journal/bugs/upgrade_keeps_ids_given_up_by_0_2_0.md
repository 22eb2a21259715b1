# After an upgrade, a replica keeps the request IDs that 0.2.0 gave up (open)

- **Found by:** A tester model.
- **Symptom:** Under 0.2.0, `accept-loss` gave up IDs on two replicas while the intact third was stopped. After the upgrade all
  were ready, and `REQUEST.GET` missed 224 of 4,000 IDs under two leaders, but none under the third.
- **Cause:** Old manifests do not record the loss. All get an `id_loss_count` of 0, so the
  [comparison of counts](returned_replica_keeps_given_up_ids.md) finds no difference.
- **Not tried, for lack of time:** Any fix. One could compare the replicas' sets of IDs after the upgrade, or infer the loss from
  the runs' record counts. The latter must allow for expired and renewed IDs, since a wrong count replaces intact checkpoints.
- **Test:** `test_loss_from_before_an_upgrade_leaves_all_replicas_with_the_same_ids`, expected to fail. Instead of running
  0.2.0, it converts the manifests to version 3, which also lacks the count. It passes without the conversion.
