# A reload kept only the expired client authority

- **Found by:** A tester model, on [the fix for expired chains](reload_switches_to_expired_chain.md).
- **Symptom:** The valid authority was removed from a file with an expired one. `reload` exited with 0, and every new
  client was refused.
- **Cause:** Any authority that the proxy already had counted as valid.
- **Fix:** Only an unchanged set of authorities is exempt.
- **Cost:** None.
- **Test:** `test_expired_client_authority_does_not_replace_a_valid_one`. Its second refusal fails with the earlier code.
- **Tried without success:** Nothing.
