# An intermediate client authority refused all its clients

- **Found by:** A tester model, on ce4c524.
- **Symptom:** With an intermediate CA in `proxy.tls_client_ca_file`, the proxy was ready and every client got `unknown
  ca`.
- **Cause:** OpenSSL accepts only self-signed trust anchors by default.
- **Fix:** One rule: every configured CA file is verified with `X509_V_FLAG_PARTIAL_CHAIN`. The siblings, the archive's
  CA file and `bench --tls-ca`, have the flag and no test of their own.
- **Cost:** None.
- **Test:** `test_intermediate_client_authority_admits_only_its_own_clients`.
- **Tried without success:** Nothing.
