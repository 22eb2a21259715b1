# Concurrent first HTTPS handshakes fail ThreadSanitizer

**Symptom.** `test_kills_during_uploads_and_trims_lose_nothing[https]` failed in 5 of 44 runs under
ThreadSanitizer: `memcmp` in `ASN1_STRING_cmp` raced with `memcpy` in `ASN1_STRING_set`, both inside handshakes.

**Cause.** The archive's threads share one TLS context. OpenSSL decodes a trusted certificate's extensions at their first
use, and publishes them with an atomic store. The library is not instrumented, so the sanitizer sees the data but not
the atomic. No reply or stored byte was affected.

**Fix.** The HTTP client fills that cache before any thread shares the context. A suppression was rejected, because it
would also hide a real misuse of OpenSSL. A program that opened 10 clients, each with 4 simultaneous handshakes, got a
report in 11 of 60 runs before the fix, and in 0 of 60 after it.
