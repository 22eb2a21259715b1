# A restore from a follower gave acknowledged writes other replies

- **Found by:** A tester model suspected it, and the fixing model confirmed it.
- **Symptom:** A follower received the batches of one proxy only. A restore from its directory lacked an acknowledged
  credit, and gave 20 acknowledged debits the status `insufficient_funds`, with only the usual warning.
- **Cause:** The restore executed every unsynced entry, although a follower outside the fast quorum may have missed some.
- **Fix:** Each batch names a position that had committed before it was built. The source ends before the first unsynced
  batch whose position exceeds the tail, and the restore warns.
- **Cost:** The later writes of that directory are not restored. Another replica's directory has them.
- **Tests:** `test_restore_ends_before_a_write_that_the_follower_has_missed`, which fails with the earlier code, and
  `UnsyncedEntryThatKnewOfAMissingWriteIsNotExecuted`.
- **Remainder:** A batch that was built before its proxy learned of the missed write was still executed. A tester model
  saw that for sequential writes 20 ms after its reply, but not after 200 ms (`restore_reorders_sequential_writes`), and for 7
  to 14 writes before a proven gap.
  `UnsyncedEntryThatMayOvertakeAMissedWriteIsUnconfirmed` shows it. That follower's files equal those of
  one whose entry is an acknowledged fast commit, so one disk cannot tell. The same holds for the uncommitted entries of a
  deposed leader. Such writes now [need the operator's consent](../unconfirmed-writes.md).
- **Tried without success:** Ending at the sync point, as an earlier version did. That
  [omits fast commits](restore_omits_fast_commits.md) after every crash.
