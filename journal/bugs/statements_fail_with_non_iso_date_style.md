# Statements failed in a database with another date style

- **Found by:** A tester model, on ce4c524.
- **Symptom:** `statement` and `rewind` ended with `NotImplementedError`.
- **Cause:** psycopg parses timestamps only in the ISO style, and the session inherited the database's.
- **Fix:** The connection sets `DateStyle`, as it sets the encoding and the time zone.
- **Cost:** None.
- **Test:** `test_statement_in_a_database_with_another_date_style`.
- **Tried without success:** Nothing.
