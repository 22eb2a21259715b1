# Card services committed a truncated event

- **Found by:** A tester model, on a204583.
- **Symptom:** A killed producer left `authorize ID CUSTOMER 125` of `125000` in the pipe. It committed, and every
  redelivery then stopped at `IDCONFLICT`.
- **Cause:** The line readers of all four languages return a last line without its newline.
- **Fix:** One rule in each language: an unterminated line is an error, and nothing is sent for it.
- **Cost:** A file of events needs a final newline.
- **Test:** `test_card_service.py::test_unterminated_event_has_no_effect`, in four languages (Java with Jedis 4.4.8,
  outside CI). It fails with the earlier code.
- **Tried without success:** Nothing.
