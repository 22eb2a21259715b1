# A restore bypasses the record of argument types (open)

- **Found by:** A tester model, on the fix of `optional_argument_breaks_feed_and_retries`.
- **Symptom:** A program with a new optional argument restored a backup whose log no longer had that command. An identical
  retry then got `IDCONFLICT`. With the whole log, `restore` fails.
- **Cause:** Only a data directory's `settings` has the record. Backups lack it, as do directories of 0.1.0 and 0.2.0.
- **Why it is open:** There was no time to add it to backups. Nothing was tried.
- **Test:** `test_restore_keeps_the_record_of_argument_types` expects the failure. It checks the record, not a retry.
