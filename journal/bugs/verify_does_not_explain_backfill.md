# `verify` failed without a hint for a replica that was killed during its backfill

- **Found by:** An independent tester (a model).
- **Symptom:** It exited with 1 and `position 1 is missing`.
- **Cause:** The directory does lack those entries, and has the same files as one whose segments were deleted.
- **Fix:** The error names both causes and the remedy. The status stays 1, since operators run `verify` before they erase another disk.
- **Test:** `VerifyExplainsAHistoryThatIsYetToBeCopied`.
