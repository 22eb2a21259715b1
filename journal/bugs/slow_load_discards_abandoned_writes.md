# Old voters with a blocked execution discard abandoned writes without saving them

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** After a takeover, three old voters whose request ID filters loaded slowly saved 0 of 20 acknowledged writes, without a warning.
- **Cause:** `Replica::is_executing_committed_entries()` turns false after 500 ms without progress. The saver copies the history and the entries after
  the commit point, and committed, unexecuted entries are in neither.
- **Fix:** Open. No attempt has been made.
- **Test:** None.
