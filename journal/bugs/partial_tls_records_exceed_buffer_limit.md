# Incomplete TLS records were outside the buffer limit

- **Found by:** A tester model, on [the fix for stalled handshakes](tls_handshakes_exceed_buffer_limit.md).
- **Symptom:** 4,000 connections without a login stalled one byte before the end of a record. They added 47 MiB to a proxy
  whose `proxy.max_client_buffer_bytes` was 8 MiB.
- **Cause:** A connection was charged only for the plaintext that the proxy had read.
- **Fix:** One rule: after each read, it is also charged for the input that its TLS layer holds. With TLS 1.2, that is
  OpenSSL's whole record buffer.
- **Cost:** One comparison for each read. Not measured.
- **Test:** `test_incomplete_tls_records_count_toward_the_buffer_limit`. Both versions of TLS fail with the earlier code.
