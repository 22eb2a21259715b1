# `reload` switched to a certificate whose curve TLS cannot use

- **Found by:** A tester model.
- **Symptom:** With a `secp256k1` key, `config check` and `reload` exited with 0, and new handshakes failed.
- **Cause:** They checked only that the key matches the certificate.
- **Fix:** They require an ECDSA key to use P-256, P-384 or P-521.
- **Cost:** They refuse other curves even if a particular client accepts them. A start does not check.
- **Test:** `test_certificate_with_an_unusable_curve_does_not_replace_a_valid_one`, which fails with the earlier code.
