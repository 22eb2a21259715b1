# The card service miscounted late events, and trusted its input

- **Found by:** An independent tester (a model).
- **Symptom:** It approved 39 authorizations on one day, and accepted `-1` as a time. By reading, `refund` paid for a
  declined capture, and returned fees without a limit.
- **Cause:** One counter for all days counts a late event toward the newest day. The languages' integer parsers accept
  more than digits. A refund's limit came from the event alone.
- **Fix:** Each day has its own counter, and numbers are decimal digits within a bound. A capture records its amount and
  fee in counters, which limit its refunds. All four languages changed.
- **Cost:** A refund needs three reads. Counters remain until the application deletes them; the examples' README says
  when.
- **Test:** `test_daily_limit_holds_in_any_order_of_events`, `test_invalid_number_has_no_effect`,
  `test_refund_returns_only_what_its_capture_paid`.
