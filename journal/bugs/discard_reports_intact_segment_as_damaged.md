# A scrub reported false damage after a discard

- **Found by:** A tester model.
- **Symptom:** `history_damaged` for an intact segment of the new log, in about half of the runs.
- **Cause:** By reading: a paced scrub of the old file outlasted the discard, and its failure marked the new segment
  with the same range.
- **Fix:** A scrub ignores its failure if the catalog has been cleared since it began.
- **Cost:** None.
- **Test:** `DiscardTest.SlowScrubOfADiscardedSegmentReportsNoDamage`.
- **Tried without success:** Making the discard wait for the scrub failed: the old
  segments then outlived the checkpoint for seconds, and a restore from that directory took the abandoned writes.
