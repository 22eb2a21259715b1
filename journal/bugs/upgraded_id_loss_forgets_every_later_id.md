# After an upgrade with discarded IDs, `SINCE` answered `FORGOTTEN` for good

- **Found by:** An independent tester (a model).
- **Symptom:** No new ID could be cancelled under load, and `first_deduplicated_position` followed the tail.
- **Cause:** Release 0.3.0 recorded no position for the loss, and nothing ever bounded the unknown value.
- **Fix:** The first batch with `has_exact_since` sets it to the tail, at the same index on all replicas. A rollback
  undoes that, and checkpoints store the committed value.
- **Cost:** It needs [cluster version 3](../exact-since.md).
- **Test:** `ExactSinceTest.FirstBatchBoundsAnUnknownLossOfIds`.
