# A TLS port sent its error at the connection limit in plaintext

- **Found by:** A tester model, by reading.
- **Symptom:** The client's handshake failed with `WRONG_VERSION_NUMBER`, instead of `max number of clients reached`.
- **Cause:** The refusal preceded the choice of TLS.
- **Fix:** A refused client gets a handshake of up to 5 s, and then the error. Such clients take at most an eighth of the
  reserved descriptors, and further ones are closed without a reply.
- **Cost:** A handshake for each refusal.
- **Test:** `test_tls_client_beyond_the_connection_limit_gets_its_error_over_tls`. It fails with the earlier code.
- **Tried without success:** Nothing.
