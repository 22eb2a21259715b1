# A restore bypassed the record of argument types

- **Found by:** A tester model, on the fix of `optional_argument_breaks_feed_and_retries`.
- **Symptom:** A program with a new optional argument restored a backup whose log no longer had that command. An identical
  retry then got `IDCONFLICT`. With the whole log, `restore` failed.
- **Cause:** Only a data directory's `settings` had the record.
- **Fix:** Each manifest has it too, and the check that a start, a restore and a state transfer share compares it.
  Checkpoints of 0.1.0 and 0.2.0 have nothing to compare.
- **Test:** `BackupTest.RestoreRefusesOtherArgumentsOfACommandThatTheLogLacks`. It replaces an expected failure that only
  looked for the record in `settings`.
