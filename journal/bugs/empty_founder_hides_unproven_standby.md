# An empty founder hid a standby whose seal was unproven

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** A command took the founders of the file for the members, so no takeover was possible.
- **Cause:** Any other answer made a command drop those with an unproven seal, even the guess of an empty disk.
- **Fix:** Only an answer with a log or a later generation does.
- **Test:** `CommandPrefersAnUnprovenSealToTheGuessOfAnEmptyFounder` failed without the fix.
