# The card service printed another event's reply for a refund

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** A refund with the ID of an approved authorization, and a capture without counters, printed `ok`.
- **Cause:** The fix for redelivered refunds returned any earlier reply of that ID.
- **Fix:** The service takes only the limits from the logged command, and sends the refund again. The cluster then
  compares the rest.
- **Cost:** Such a redelivery needs its log entry, so it ends the service with `TRIMMED` if that is neither stored nor
  archived.
- **Test:** `test_refund_with_the_id_of_another_event_is_refused`. It fails without the fix. The Java service was only
  compiled.
