# `follow` never ran in a `SQL_ASCII` database

- **Found by:** A tester model, on a204583.
- **Symptom:** It reported a changed `log_id`, also after `rewind`.
- **Cause:** psycopg returns `text` as bytes under that client encoding.
- **Fix:** Every connection sets the client encoding UTF8.
- **Cost:** None.
- **Test:** `test_statements.py::test_binary_account_in_a_sql_ascii_database`. It fails with the earlier code.
- **Tried without success:** Nothing.
