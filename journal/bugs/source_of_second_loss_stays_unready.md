# The source of a second accepted loss was not ready

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** An idle leader reported that it was fetching the new log's checkpoint.
- **Cause:** Only a commit ended the preparation of a discard.
- **Fix:** A replica that begins to lead or follow has kept its log, and cancels that preparation.
- **Test:** `SourceStopsFetchingTheCheckpointOfTheLogBefore` failed without the fix.
