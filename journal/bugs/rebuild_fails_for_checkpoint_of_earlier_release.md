# A checkpoint of an earlier release with a reused hold ID could not be rebuilt (partly open)

Found by a tester model. Under 0.2.0, holds reused expired IDs, and `dedup.max_batch_age_commands` was then lowered. After
the upgrade and before any new write, every replica's state files were damaged, and the replay did not yield the
manifest's hash.

**Cause.** It is what remains of [an earlier bug](rebuild_fails_after_hold_reuses_id.md). The old hash covers each hold's
`superseded_position`, and neither the history nor that manifest says which holds had one. The first checkpoint after a
new write has the new hash, and can be rebuilt.

**Fix.** After such a mismatch, a second replay drops no ID, so every reusing hold gets that position. With one change of
the batch age, a single unknown decides which of them the source had: the position of the change. The rebuild sorts the
holds by it, and removes their superseded positions until the hash matches. That replay needs space for all IDs.

**Rejected.** Accepting the replay without the table's hash would drop the only check of its result, and the rebuilt
replica would differ in its state hash from an intact one that returns.

**Several changes.** If that order fails, the rebuild tries every subset of up to 24 such holds
(`CheckpointWithFewReusedIdsIsRebuiltAfterTwoChangesOfTheBatchAge`, an expected failure before).

**Without any change.** An independent tester (a model) saw two such failures on real processes. The source's floor advanced
only between batches, and the replay's with each write, so the source had kept an ID just below it. With over 24 holds, the subsets
are now those of the 24 whose IDs are nearest to the floor, and the others count as dropped.
`CheckpointIsRebuiltAlthoughABatchHasKeptAnIdBelowTheFloor` fails without that. The tester's workload failed in 2 of 16 runs
before, and in none of 16 after. The former expected failure passes too, so its successor keeps an ID far below the floor.

**Still open.** A kept ID that is not among those 24. That is a subset sum over 128-bit hashes, whose cost doubles with each hold.

**Tests.** `RequestIdExpiryTest.CheckpointOfAnEarlierReleaseIsRebuiltAfterAChangeOfTheBatchAge`, and the expected failure
`KnownIssueCheckpointIsNotRebuiltAfterTwoChangesOfTheBatchAge`.

**Review.** A second model found that the case of the replaced expected failure, with no write after the change, had no
test left. It passes, as `CheckpointOfAnEarlierReleaseIsRebuiltRightAfterAChangeOfTheBatchAge`.
