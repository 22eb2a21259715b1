# Setting a deduplication window did not end NOSPACE

Found by a tester model. With a disk full of request IDs, setting `dedup.retention_commands` dropped none, and `NOSPACE`
continued.

**Cause.** A window applies only to later positions, and `NOSPACE` refuses the writes that would create them.

**Fix.** After a lookup-only batch, the leader proposes a `ForcedExpiry`, which only batch version 4 has. It raises every
threshold to the floor that the window would have had from the start, and a checkpoint then removes the runs. Merely
raising the floor is unsafe for two reasons:

- A batch may have answered a retry from a record, and its second copy would now execute it. The known position cannot
  tell such a batch from a new one, because the tail stands still, but the trailer's known index can. So a batch that may
  execute writes is void if it knew neither the expiry's index nor a later position. Lookup-only batches continue.
- A hold that closed before the first window has only the record of its opening. The manifest now summarizes those holds
  in at most 32 steps for each doubling of the log, and the floor stays below each one that closed above it.

**Cost.** Every batch has a trailer, of 18 bytes. Writes that are in flight at the expiry get `TIMEOUT`.

**Tests.** `test_window_that_is_set_during_nospace_expires_old_request_ids`, `ForcedExpiryTest`,
`ForcedExpiryPropertyTest` and `RequestIdExpiryTest.ForcedExpiryFreesRunsWithoutAWriteAndSurvivesARebuild`.

**Second fix.** One old hold that closed just before the first window kept all later IDs. `ClosedPins` now keeps the records
of the 64 longest holds. The `ForcedExpiry` carries those that its floor passes, and lookups treat them as records of the
index. That adds about 4 KB to a manifest. Renewing each record without a window was rejected, because a damaged run could
then no longer be rebuilt from its own positions. The test is `test_ids_after_a_recently_closed_hold_expire_during_nospace`.

**Still open.** A hold that is not among those 64 still keeps the IDs from its opening on
(`KnownIssueManyOldHoldsThatHaveJustClosedKeepLaterIds` is expected to fail). A checkpoint of an earlier
release counts as such a hold at position 1, and no safe rule can do better once the history is trimmed: a record has no
opcode, so nothing shows which IDs were holds.

**Review.** A second model read the changed tests. The two higher floors are still exact, and the holds below them must
still answer. `ClosedPinsTest` had lost the case of pins in the order of their closes, and now runs both orders.
