# `config check` and `reload` accepted an expired intermediate certificate

- **Found by:** Two tester models.
- **Symptom:** `config check --name` exited with 0 for a chain that no client can verify. So it did for a
  `proxy.tls_client_ca_file` whose only authority had expired.
- **Cause:** [The check of the validity period](reload_accepts_expired_certificate.md) read only the first certificate.
- **Fix:** It covers the issuer too, and requires one valid client authority. A certificate that the proxy already uses
  passes, and a start does not check.
- **Cost:** None.
- **Second fix:** Without the clients' trust stores, an expired certificate above the issuer looks the same as a
  cross-signed root that they skip. Both are now refused, with the advice to renew or remove it: a client that skips a
  certificate does not need it (`test_expired_certificate_above_the_issuer_does_not_replace_a_valid_chain`).
- **Test:** `test_expired_intermediate_certificate_does_not_replace_a_valid_chain` and
  `test_expired_client_authority_does_not_replace_a_valid_one`. Both fail with the earlier code.
- **Tried without success:** Requiring every certificate to be valid. An expired one beside a valid one of the same
  authority is harmless (`test_expired_cross_signature_needs_a_valid_alternative`).
- **Sibling:** A tester model saw that a reload from plaintext skipped the check, as if it were a start.
  `test_expired_certificate_does_not_replace_plaintext` fails with that code.
