# The card service printed another event's reply for a refund

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** A refund with the ID of an approved authorization, and a capture without counters, printed `ok`.
- **Cause:** The fix for redelivered refunds returned any earlier reply of that ID.
- **Fix:** The service takes only the limits from the logged command, and sends the refund again. The cluster then
  compares the rest.
- **Limit:** Once the entry is trimmed, the service returns the stored reply unchecked. The first fix ended the service
  there, which another tester (a model) found; `test_redelivered_refund_gets_its_reply_after_a_trim` fails with it.
- **Test:** `test_refund_with_the_id_of_another_event_is_refused`. It fails without the fix. The Java service was only
  compiled.
