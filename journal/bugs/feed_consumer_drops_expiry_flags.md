# `feed_consumer` did not record which holds expired

- **Found by:** An independent tester (a model).
- **Symptom:** An entry that released a hold and one that did not had equal records.
- **Cause:** Both consumers stored only the reply's status.
- **Fix:** The record of a `LEDGER.EXPIRE` has `flags`.
- **Test:** `test_feed_consumer_records_which_holds_expired`.
