# A restart turned trimmed entries into lost ones

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** `LOG.READ` gave `ERR` instead of `TRIMMED`, and a backup failed.
- **Cause:** A replica that waits for a learner's history keeps its peers' trim only in memory, and the members that had trimmed were removed.
- **Fix:** Open; none was tried. It is in `docs/known-issues.md`, and has no test.
