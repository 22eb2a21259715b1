# The Go client waited forever for a paused proxy

- **Found by:** A tester model, on a204583.
- **Symptom:** With a password in the URL, 8 of 12 services still waited after 75 s.
- **Cause:** Redigo sends `AUTH` inside `DialURL`, which had no timeout.
- **Fix:** Connect, read and write timeouts apply to the whole connection.
- **Cost:** None.
- **Test:** `test_card_service.py::test_unanswered_login_times_out`. It fails with the earlier code.
- **Tried without success:** Nothing.
