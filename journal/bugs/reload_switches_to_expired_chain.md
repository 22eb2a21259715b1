# `config check` and `reload` accepted an expired intermediate certificate (partly open)

- **Found by:** Two tester models.
- **Symptom:** `config check --name` exited with 0 for a chain that no client can verify. So it did for a
  `proxy.tls_client_ca_file` whose only authority had expired.
- **Cause:** [The check of the validity period](reload_accepts_expired_certificate.md) read only the first certificate.
- **Fix:** It covers the issuer too, and requires one valid client authority. A certificate that the proxy already uses
  passes, and a start does not check.
- **Cost:** None.
- **Still open:** An expired certificate above the issuer passes: without the clients' trust stores, it looks the same as a
  cross-signed root that they skip. `test_expired_certificate_above_the_issuer_does_not_replace_a_valid_chain` is an
  expected failure.
- **Test:** `test_expired_intermediate_certificate_does_not_replace_a_valid_chain` and
  `test_expired_client_authority_does_not_replace_a_valid_one`. Both fail with the earlier code.
- **Tried without success:** Checking the whole chain. A tester model showed that it refused a working one, and
  `test_chain_with_an_expired_cross_signature_is_accepted` fails with it.
- **Sibling:** A tester model saw that a reload from plaintext skipped the check, as if it were a start.
  `test_expired_certificate_does_not_replace_plaintext` fails with that code.
