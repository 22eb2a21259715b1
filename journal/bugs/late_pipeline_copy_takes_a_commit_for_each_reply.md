# A late copy of a pipeline took a commit for each reply

- **Found by:** A test with forced collisions of streams, which took 306 s instead of 45 s ([fault testing](../fault-testing.md)).
- **Cause:** A write whose record is no longer resident interrupts its segment. A skipped retry was answered only if its record preceded
  the batch's known position, and a resubmission keeps its first known position. A unit test shows this without a collision.
- **Fix:** A skipped write is also answered from a newer record with its own fingerprint. Its resubmission would get the same reply. No
  state changes, and only the leader's results reach a proxy, so it needs no version.
- **Wrong guess:** That each record needs the stream's sequence, because a later command of the stream may have written it. That matters
  only to a read such as `REQUEST.GET`, which is still skipped.
- **Tests:** `LateCopyOfAPipelineIsAnsweredAtOnce`, which was an expected failure, and
  `SkippedCommandIsAnsweredFromANewerRecordOnlyIfThatIsOfTheSameWrite`. The test with forced collisions was not repeated.
