# A repeated restore kept the state of a wrong key

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** After `request-id.key` was corrected, the repetition reported success, and the replica did not start.
- **Cause:** The restore's description had neither the key nor the target's archive.
- **Fix:** It has both, so such a repetition is refused as another restore.
- **Cost:** None.
- **Test:** `test_restore_sources.py::test_repeated_restore_with_another_key_is_refused`. It fails with the earlier
  code.
- **Tried without success:** Nothing.
