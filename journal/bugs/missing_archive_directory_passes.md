# `verify` called a missing archive intact

- **Found by:** A tester model, on a204583.
- **Symptom:** With the archive unmounted, `verify` exited with 0, and `restore` omitted 2,495 entries.
- **Cause:** A missing directory was listed as empty, and an empty archive was accepted.
- **Fix:** Already fixed in bdd580a, in the one function that opens an archive for both tools: no entries is an error.
- **Cost:** An archive that really is empty fails `verify` too.
- **Test:** `test_restore_sources.py::test_restore_and_verify_refuse_a_missing_archive`.
- **Tried without success:** Nothing.

That test was seen to fail on 0.2.0, and so was a step of the [lifecycle test](../archive-lifecycle-test.md).
