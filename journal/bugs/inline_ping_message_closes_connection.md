# Inline `PING` with a message or a trailing space closed the connection

- **Found by:** An independent tester (a model).
- **Symptom:** A health check with `PING probe` got a protocol error, and an inline `PING` ignored `MULTI`.
- **Cause:** The parser allowed `PING` and `QUIT` no arguments, and the dispatcher answered before looking at them.
- **Fix:** Inline commands take the path of every other command. An inline `PING` still needs no login.
- **Test:** `test_inline_ping_takes_a_message_and_obeys_multi`.
