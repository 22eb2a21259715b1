# A restore from a follower reorders sequential writes

- **Found by:** A tester model, on [the fix for missed writes](restore_reorders_follower_writes.md).
- **Symptom:** A follower missed an acknowledged credit. Three debits through another proxy, sent up to 20 ms after its
  reply, were restored as `insufficient_funds`. After a pause of 200 ms, the restore ended before them.
- **Cause:** A batch proves a gap only once its proxy has learned of the missed commit.
- **Fix:** None. The linked entry explains why one disk cannot tell, and what was tried.
- **Test:** `UnsyncedEntryThatMayOvertakeAMissedWriteIsUnconfirmed`. Such writes now [need consent](../unconfirmed-writes.md).
