# One proxy's slow clock made `expire` release new holds

- **Found by:** A tester model, on a204583.
- **Symptom:** A hold through a proxy whose clock was an hour slow was released by `expire 900` at once.
- **Cause:** The hold's age came from that proxy's time alone.
- **Fix:** A hold must also have been projected that long ago, by the database's clock. `expire` adds the column to
  tables of 0.2.0.
- **Cost:** Holds expire later by the lag of `follow`, and existing holds count from the first `expire` after the
  upgrade.
- **Test:** `test_statements.py::test_statement_and_expiry` and `test_expiry_migrates_tables_of_release_0_2_0`. Both
  fail with the earlier code.
- **Tried without success:** The running maximum of the entries' times was rejected on paper: one proxy with a clock far
  ahead would stop all expiry.
