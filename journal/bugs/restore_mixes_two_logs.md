# A restore joined a backup with another log's archive

- **Found by:** A tester model, on a204583.
- **Symptom:** It exited with 0. 500 acknowledged credits were in the log but not in the balances, and a retry executed
  again.
- **Cause:** The comparison of the sources succeeded whenever it could compare nothing. bdd580a refused the script's
  case through its log tags, but entries of earlier releases have none, and an expired object still left nothing to
  compare.
- **Fix:** One rule: sources are joined only with proof at the last position that both can supply. That is an equal
  request hash, or for entries without hashes an equal entry or the checkpoint's record of its last write. Otherwise the
  restore fails and says why.
- **Cost:** A restore whose sources neither overlap nor adjoin is refused, even if it needs only one of them.
- **Test:** `BackupTest.BackupWithoutEntriesIsJoinedOnlyWithItsOwnLog`. It fails with the restore of bdd580a.
- **Tried without success:** Nothing.
