# A reload replaced a valid certificate with an expired one

- **Found by:** A tester model, on ce4c524.
- **Symptom:** `config check` and `reload` exited with 0, and every new client failed.
- **Cause:** Nothing read the validity period.
- **Fix:** Both refuse a certificate that has expired, or that begins more than 60 s from now. A reload still accepts
  the certificate that is being served, so that an expiry cannot block the removal of a user. A start does not check, so
  that a wrong clock cannot stop a proxy.
- **Cost:** None.
- **Test:** `test_expired_certificate_does_not_replace_a_valid_one`.
- **Tried without success:** Nothing.
