# Abandoned TLS handshakes starved new clients

- **Found by:** A tester model, on bdd580a.
- **Symptom:** After 4,000 clients had each sent a ClientHello and closed, a new handshake timed out.
- **Cause:** The handshake thread signed for each of them, first in, first out.
- **Fix:** A client that has closed before its first step gets none, and IP addresses take turns. The new client was now
  served in 0.3 s. Clients that stay connected from its own address still queue ahead of it.
- **Cost:** A client that connects and closes counts as a failed handshake, but is no longer logged.
- **Test:** `test_connection_end.py::test_client_that_has_closed_gets_no_tls_handshake`. No test covers the turns of
  addresses.
