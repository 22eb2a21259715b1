# `statement` failed for an account that is not UTF-8

- **Found by:** A tester model, on a204583.
- **Symptom:** It exited with `UnicodeEncodeError`.
- **Cause:** The argument was encoded as strict UTF-8.
- **Fix:** `os.fsencode`. A name with a NUL byte cannot be an argument of any program.
- **Cost:** None.
- **Test:** `test_statements.py::test_binary_account_in_a_sql_ascii_database`. It fails with the earlier code.
- **Tried without success:** Nothing.
