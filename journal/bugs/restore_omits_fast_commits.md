# A restore from a data directory omitted fast commits

- **Found by:** A tester model.
- **Symptom:** After `kill -9` of all replicas, every directory ended one or two acknowledged writes early, without a warning.
- **Cause:** The restore executed only synced entries, but a fast commit is acknowledged before its sync record is durable.
- **Fix:** It also executes the unsynced entries, and warns that it has.
- **Cost:** A follower outside the fast quorum may have [another order](restore_reorders_follower_writes.md) than the leader.
- **Test:** `WalEntriesTest.UnsyncedFastCommitIsIncluded`. The tester's script, which had failed in 4 of 11 rounds, held.
