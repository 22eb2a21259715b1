# After a move to new members, trimmed entries counted as lost

- **Found by:** An independent tester (a model).
- **Symptom:** `LOG.READ 1` gave `ERR` instead of `TRIMMED`, and `backup` failed.
- **Cause:** A new replica recorded the trimmed prefix only after its first archive round, and was ready before that.
  Later it asked neither the former voters nor the archive's record.
- **Fix:** It records the prefix without the store, before it is ready. The learners and the archive's record supply it
  too.
- **Cost:** None.
- **Tests:** `TrimmedPrefixIsRecordedDuringAnOutageOfTheStore`, `TrimmedPrefixIsTakenFromTheArchivesRecord`.
