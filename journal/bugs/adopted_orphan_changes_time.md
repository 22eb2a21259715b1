# An entry from a follower's uncommitted log has another `WITHTIME`

- **Found by:** An independent tester (a model).
- **Symptom:** The time changed by the delay between two attempts. If both versions existed, the later uploader reported
  a conflict, and stopped archiving and trimming.
- **Cause:** The request hash, which proves the entry, omits the time.
- **Fix:** For the conflict: the comparison with the log's own objects ignores the time if both sides have request
  hashes and equal branches.
- **Open:** The time itself. The checkpoint and the deduplication records do not hold it, so a follower that logged the
  committed attempt and one that logged another have equally valid proofs. Refusing both would lose the entry.
- **Tests:** `EntryWithAnotherTimeStopsNoArchiving`, and the expected failure
  `KnownIssueLastCopyInAnOrphanHasTheTimeOfItsAttempt`.
