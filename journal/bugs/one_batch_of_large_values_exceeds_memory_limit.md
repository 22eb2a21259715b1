# One batch that updated a large value exceeded the memory limit

Found by a tester model. With a state machine of its own, 1,000 pipelined updates of one value of 128 KiB took each
replica to 890 MiB with a limit of 512, and `NOSPACE` outlasted them.

**Cause.** The bound on speculation applies between entries. Within one, each mutation appended the old and the new value
to the undo and redo logs, whose buffers kept their capacity. Their sizes also had only 32 bits.

**Fix.** Above 8 MiB, the logs are compacted to one mutation for each key, and larger buffers are freed after the entry.

**Test.** `LargeEntryTest.RepeatedUpdatesOfLargeValuesHaveBoundedUndoAndRedoLogs`.

**Second fix.** An entry that changed many different large values still held about four copies of them. Once an entry has mutated 8 MiB, its
further writes are now deferred like those that wait for a disk read, and the proxy resubmits them. That changes the order of writes, so it
applies only to batches with [`has_exact_since`](../exact-since.md). The count omits the encoding of pinned records, which
[differs after a rebuild](rebuild_fails_after_hold_reuses_id.md); a first draft counted it, and would have let replicas diverge.

**Regression.** A tester model ran two compatible programs, of which one skipped the `put` of an unchanged value. The count included each
mutation, so they deferred different writes, and diverged. It now has only the values of 1 KiB or more that differ before and after a write, which
compatible programs share. `ProgramsWithTheSameStatesDeferTheSameWrites` fails with the earlier count. Large values that a write creates and removes
again have no bound.

**Third fix.** Values below 1 KiB did not count. A tester model's pipeline of writes with 384 values of 1,000 bytes each took 1,225 MiB under a limit of
1,024. They now count if one write's net change of them is 16 KiB or more, so a write with smaller logs compares nothing. After 8 KiB of a write's
mutations, a `put` of an unchanged value is dropped. Small auxiliary, ordered and pinned values and the keys still do not count, which keeps the ledger's
mass expiries as they are; `KnownIssueEntryThatChangesManyAuxiliaryValuesHoldsCopiesOfAll` shows that.
`EntryThatChangesManySmallValuesDefersItsLaterWrites` and `UnchangedSmallValuesTakeLittleMemory` fail without it. The tester's script was not rerun.

**Cost.** A pipeline of such writes takes a commit for each 8 MiB. One write is never split, so its own mutations have no bound.

**Wrong guess.** That each command would have to declare its mutations.

**Tests.** `EntryThatChangesManyLargeValuesDefersItsLaterWrites`, which replaces the expected failure and fails without the fix, and
`EntryOfAnEarlierReleaseDefersNoWriteForItsSize`.
