# A write that got NOSPACE took effect

Found by a tester model. A delayed datagram of the same attempt executed a credit after its `NOSPACE`.

**Cause.** The write was deferred, and its resubmission was refused. The delayed copy joined a batch group with a higher
threshold, under which its ID no longer collided.

**Fix.** The proxy answers `TIMEOUT` instead of `NOSPACE` to a write that was deferred in a batch that admits writes.
Judging each member by its own threshold was not tried: the index prepares an entry's lookups for one threshold.

**Test.** `BatchingTest.DeferredWriteGetsNoSpaceOnlyIfNoEarlierCopyCanExecute`.

**Sibling.** A tester model found by reading that a resubmission takes the lowest known position of its commands. It
could then get `IDCONFLICT` from a record that had expired for its first batch, whose delayed copy would execute. The
batch's trailer now names the highest known position of those first batches, and such a conflict gets `TIMEOUT`. It was
shown only in `DedupWindowTest.ResubmissionGetsNoConflictIfItsFirstBatchCouldExecuteIt`.

That test fails if the executor ignores the position, and `BatchingTest.ResubmissionNamesWhatItsFirstBatchKnew` if the
proxy does not set it.

**Review.** The tester's script demanded `NOSPACE` for the deferred write. A second model's copy also accepts `TIMEOUT`
for it, demands `NOSPACE` for two writes that were never deferred, and checks that no refused write executes, even after
space is freed. It showed the bug in 5 of 6 runs of 0.2.0, and in none of 6 with the fix.
