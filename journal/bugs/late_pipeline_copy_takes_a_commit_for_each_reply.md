# A late copy of a pipeline takes a commit for each reply

- **Found by:** A test with forced collisions of streams, which took 306 s instead of 45 s ([fault testing](../fault-testing.md)).
- **Cause:** A write whose record is no longer resident interrupts its segment. A skipped retry is answered only if its record precedes
  the batch's known position, and a resubmission keeps its first known position. A unit test shows this without a collision.
- **Open:** Answering newer records is wrong if a later command of the stream has the same request ID. Telling the two apart needs
  the stream's sequence in each record, which changes execution and the stored index. That was not built.
- **Test:** The expected failure `KnownIssueLateCopyOfAPipelineIsAnsweredOneCommandAtATime`.
