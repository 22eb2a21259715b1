# A lower batch age did not end NOSPACE

Found by a tester model. With a window in force, lowering `dedup.max_batch_age_commands` raised the floor, but freed no
run until 64 MiB of further log.

**Cause.** The request for a checkpoint after a change of the window tested the floor from before that change.

**Fix.** A checkpoint is requested while the published one has both another window and a lower floor.

**Test.** `RequestIdExpiryTest.LowerBatchAgeFreesRunsWithoutAWrite`.
