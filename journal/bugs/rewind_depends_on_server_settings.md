# The projection stored garbled commands under a legacy PostgreSQL setting

- **Found by:** A tester model.
- **Symptom:** With `standard_conforming_strings = off`, `follow` stored each word as its hexadecimal text. `rewind` then
  found no common entry, and reported the whole log as lost.
- **Cause:** The session inherited the setting, under which psycopg escapes the elements of a `bytea[]` twice.
- **Fix:** The connection sets it, as it sets the encoding, the time zone and the date style.
- **Cost:** None. Rows that were stored that way stay garbled, so such a database must be projected again.
- **Test:** `test_projection_in_a_database_with_backslash_escapes`. It fails with the earlier code.
- **Tried without success:** Nothing.
