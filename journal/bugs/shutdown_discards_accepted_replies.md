# A graceful shutdown discarded replies

- **Found by:** A tester model, on a204583.
- **Symptom:** After `SIGTERM`, a client that paused for 2 s and sent one more command got about 4,000 of 30,000
  replies, then `ECONNRESET`.
- **Cause:** The proxy closed a socket 1 s after its last write, with the replies still in the kernel. The next input
  reset the connection.
- **Fix:** Every lingering socket, also after `QUIT` or a protocol error, stays open while `SIOCOUTQ` is nonzero, for up
  to 31 s or until the drain ends.
- **Cost:** A closed client that does not read keeps its descriptor that long, and a shutdown may take its whole drain
  time.
- **Test:** `test_connection_end.py::test_shutdown_delivers_the_replies_that_a_client_has_not_received`. It fails with
  the program of a204583.
