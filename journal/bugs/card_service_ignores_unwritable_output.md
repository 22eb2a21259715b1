# Three card services exited with 0 when their replies could not be written

- **Found by:** A tester model, on 851bc79.
- **Symptom:** With standard output on a full disk, Node.js, Go and Java committed the events and lost their declines.
  The Java client also gave up each attempt after 2 s, before the proxy's timeout.
- **Cause:** Their print functions ignore errors, and Jedis has that default timeout.
- **Fix:** A failed write ends the service. The Java client waits 10 s, like the others.
- **Cost:** None.
- **Test:** `test_card_service.py::test_unwritable_reply_stops_the_service` and `test_reply_may_take_three_seconds`. Both
  fail with the earlier code (Java with Jedis 4.4.8, outside CI).
- **Tried without success:** Nothing.
