# The Node.js client rounded balances after a closed connection

- **Found by:** A tester model, on a204583.
- **Symptom:** After `CLIENT KILL`, a balance above 2^53 was off by 102.
- **Cause:** node-redis 4.5.1 reconnects once before it consults `reconnectStrategy`. The new connection lacked `CLIENT
  NUMBERS STRING`.
- **Fix:** One rule: the first error discards a connection, and an abort signal destroys any socket that the library
  opens for it afterwards.
- **Cost:** None.
- **Test:** `test_example_robustness.py::test_node_client_replaces_a_closed_connection`. It fails with the earlier code.
- **Tried without success:** Nothing.
