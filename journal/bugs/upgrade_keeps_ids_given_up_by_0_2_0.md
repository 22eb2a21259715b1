# After an upgrade, a replica keeps the request IDs that 0.2.0 gave up

- **Found by:** A tester model.
- **Symptom:** Under 0.2.0, `accept-loss` gave up IDs on two replicas while the intact third was stopped. After the upgrade all
  were ready, and `REQUEST.GET` missed 224 of 4,000 IDs under two leaders, but none under the third.
- **Cause:** Old manifests do not record the loss. All get an `id_loss_count` of 0, so the
  [comparison of counts](returned_replica_keeps_given_up_ids.md) finds no difference.
- **Fix:** The first start [infers the loss](../request-id-loss.md#data-of-earlier-releases) from positions without a record.
- **Tests:** `EarlierIdLossTest` and `test_loss_from_before_an_upgrade_leaves_all_replicas_with_the_same_ids`.
