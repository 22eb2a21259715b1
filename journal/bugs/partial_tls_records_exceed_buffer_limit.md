# Incomplete TLS records were outside the buffer limit

- **Found by:** A tester model, on [the fix for stalled handshakes](tls_handshakes_exceed_buffer_limit.md).
- **Symptom:** 4,000 connections without a login stalled one byte before the end of a record. They added 47 MiB to a proxy
  whose `proxy.max_client_buffer_bytes` was 8 MiB.
- **Cause:** A connection was charged only for the plaintext that the proxy had read.
- **Fix:** One rule: after each read, it is also charged for the input that its TLS layer holds. With TLS 1.2, that is
  OpenSSL's whole record buffer.
- **Cost:** A paused TLS connection can count a whole record, so the limit is reached sooner. With 8 MiB and replicas that
  paused for 1 s, a tester model saw 214 of 600 pipelining TLS 1.2 connections closed. By arithmetic, the default limit needs
  about 28,000 such connections on one proxy.
- **Test:** `test_incomplete_tls_records_count_toward_the_buffer_limit`. Both versions of TLS fail with the earlier code.
