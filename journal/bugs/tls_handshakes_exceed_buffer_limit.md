# Stalled TLS handshakes exceeded the buffer limit

Found by a tester model. Each of 5,000 connections sent nine bytes, and together they added 751 MiB to a proxy.

**Cause.** OpenSSL allocates the size that a ClientHello announces, and only a timeout bounded handshakes.

**Fix.** A handshake begins with its first input, and counts as 160 KiB. At half of `proxy.max_client_buffer_bytes`, a
new one closes the oldest. Cost: by default, of more than 1,638 clients in mid-handshake, the slowest must reconnect.

**Test.** `test_stalled_tls_handshakes_stay_within_the_buffer_limit`. It fails with the program of a204583.
