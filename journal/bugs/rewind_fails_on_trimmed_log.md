# `rewind` failed with `TRIMMED`

- **Found by:** A tester model, on a204583.
- **Symptom:** After a restore with `--log-from`, it failed although the new log had the last common entry.
- **Cause:** Each page started 199 positions earlier, whatever the log's start.
- **Fix:** A page starts no earlier than the position that `TRIMMED` names. Without any common entry, `rewind` says so
  and changes nothing.
- **Cost:** One more read for each page.
- **Test:** `test_statements.py::test_rewind_on_a_trimmed_log_in_a_repeated_hour`. It fails with the earlier code.
- **Tried without success:** Nothing.
