# `BLOCK` ignored a half-close behind unread commands

- **Found by:** A tester model, on a204583.
- **Symptom:** `LOG.READ ... BLOCK 0`, followed by over 2 KiB of commands and a half-close, never returned.
- **Cause:** The proxy learned of the close only by reading up to it, which backpressure prevented.
- **Fix:** `EPOLLRDHUP` reports the close to the core at once. A close behind more input than the receive window holds
  does not arrive at all; TCP offers no way to see it.
- **Cost:** None.
- **Test:** `test_connection_end.py::test_blocked_read_ends_after_a_half_close_behind_unread_commands`. It fails with
  the program of a204583.
