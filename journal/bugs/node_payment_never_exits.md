# `payment.js` paid, but never exited

- **Found by:** A tester model, on a204583.
- **Symptom:** After a connection was closed during a command, the process still ran 30 s later.
- **Cause:** node-redis 4.5.1 reconnects once before it consults `reconnectStrategy`. That socket outlived
  `disconnect()`.
- **Fix:** One rule: the first error discards a connection, and an abort signal destroys any socket that the library
  opens for it afterwards.
- **Cost:** None.
- **Test:** `test_example_robustness.py::test_node_client_replaces_a_closed_connection`, which also waits for the exit.
  It fails with the earlier code.
- **Tried without success:** Nothing.
