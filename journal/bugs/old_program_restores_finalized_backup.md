# A program without the finalized execution version restores a backup

- **Found by:** An independent tester (a model).
- **Symptom:** The earlier program served the later one's checkpoint, and the retry of a newer command got `ERR unknown
  command`.
- **Cause:** A manifest records no execution version of the cluster. A restore checks the programs only of the writes
  that it replays.
- **Fix:** None. Refusing every checkpoint of a program with a higher version would also refuse a rollback before
  `upgrade finalize`. The storage layer does not learn the finalized version.
- **Test:** The expected failure `KnownIssueEarlierProgramRestoresACheckpointOfALaterVersion`.
