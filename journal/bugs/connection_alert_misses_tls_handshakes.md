# The connection alert missed a full TLS port

- **Found by:** A tester model, on ce4c524.
- **Symptom:** Clients got `max number of clients reached` while the alert's ratio was 0.
- **Cause:** The limit counts sockets in every phase, and the gauge counted only open connections.
- **Fix:** The alert uses `proxy_client_sockets`, the same count that the limit uses.
- **Cost:** None.
- **Test:** `test_socket_without_a_handshake_counts_toward_the_limit`, and a case in `alerts_test.yml`.
- **Tried without success:** Nothing.
- **Review:** Its case in `alerts_test.yml` fails with the earlier rule.
