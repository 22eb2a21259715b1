# A lagging replica made `backup` fail

- **Found by:** A tester model, on a204583.
- **Symptom:** It exited with `position 3001 is trimmed`, while a majority served.
- **Cause:** The first follower's old checkpoint was taken, and the others had trimmed the log after it. A sibling
  showed in the new test: retention trimmed the oldest entry between the listing and the copy.
- **Fix:** Ready replicas come first, and a checkpoint that no stored entries continue is replaced by the next source's.
  Without `--log-from`, a copy that retention overtakes starts again at the new oldest position.
- **Cost:** A repeated download in those cases.
- **Test:** `test_restore_sources.py::test_backup_beside_a_lagging_replica` and
  `BackupTest.BackupStartsLaterIfItsOldestEntriesAreTrimmedMeanwhile`. Both fail with the earlier code.
- **Tried without success:** Nothing.
