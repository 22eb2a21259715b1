# An intermediate client authority refused all its clients

- **Found by:** A tester model, on ce4c524.
- **Symptom:** With an intermediate CA in `proxy.tls_client_ca_file`, the proxy was ready and every client got `unknown
  ca`.
- **Cause:** OpenSSL accepts only self-signed trust anchors by default.
- **Fix:** One rule: every configured CA file is verified with `X509_V_FLAG_PARTIAL_CHAIN`. The siblings, the archive's
  CA file and `bench --tls-ca`, have the flag too.
- **Cost:** None.
- **Tests:** `test_intermediate_client_authority_admits_only_its_own_clients`,
  `test_intermediate_authority_admits_only_its_own_stores` and `test_trusts_an_intermediate_authority_without_its_root`.
  The last two were seen to fail without the flag.
- **Tried without success:** Nothing.
