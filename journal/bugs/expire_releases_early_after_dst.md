# `expire` was an hour early after daylight saving time began

- **Found by:** A tester model, on a204583.
- **Symptom:** A hold with 50 minutes left was released.
- **Cause:** PostgreSQL subtracts an interval's days in the connection's zone, where one day had 23 hours.
- **Fix:** One rule: every connection uses UTC. It also fixes `rewind_reports_kept_entries_as_lost`.
- **Cost:** `statement` prints UTC, and reads a time without an offset as UTC.
- **Test:** `test_statements.py::test_expiry_ignores_daylight_saving_time`. It fails with the earlier code.
- **Tried without success:** Nothing.
