# The card service never freed its counters

- **Found by:** An independent tester (a model).
- **Symptom:** Its state grew with every customer's day and every capture. After a manual deletion, a redelivered refund
  got `IDCONFLICT` and stopped the service. A capture's ID of 121 bytes was accepted, although no refund could be
  counted for it.
- **Cause:** No event deleted a counter, a refund's limits come from counters, and the longest prefix was not the
  capture's.
- **Fix:** The events `close-day` and `close-capture`. A refund of a capture without counters returns its earlier reply,
  if any. The capture's prefix is as long as the refund's.
- **Rejected:** A ring of daily counters needs no event, but one event with a far future time would block its slot for
  good.
- **Test:** `test_close_events_free_every_counter` and `test_capture_whose_refunds_cannot_be_counted_has_no_effect`. The
  Java service was only compiled.
