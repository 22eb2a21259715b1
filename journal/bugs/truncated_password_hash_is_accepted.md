# A truncated password hash was accepted

- **Found by:** A tester model, as a lead. The test confirmed it.
- **Symptom:** `config check --name` passed a hash that lacked its last 20 characters.
- **Cause:** The format allows any digest of 16 bytes or more, so some truncations parse. No password matches them.
- **Fix:** A hash with the cost parameters of `hash-password` must have its 32-byte digest. Hashes with other parameters
  come from other tools, and keep any length.
- **Cost:** A proxy with such a hash no longer starts, as with any other malformed one. `config check --name` shows it
  before an upgrade.
- **Test:** `test_config_check_refuses_each_truncation_of_a_password_hash`. It fails with the earlier code.
- **Tried without success:** Nothing.
