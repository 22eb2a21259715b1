# An empty S3 object gave `TIMEOUT` instead of `ERR`

- **Found by:** An independent tester (a model).
- **Symptom:** Consumers retried forever, in a store that answers a range of an empty object with 416.
- **Cause:** That status counted as an outage.
- **Fix:** It counts as damage.
- **Cost:** None.
- **Test:** `test_recent_and_empty_objects_are_losses_despite_expiry`.
