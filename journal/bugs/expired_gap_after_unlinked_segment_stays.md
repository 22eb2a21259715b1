# An expired gap after inherited entries was reported as lost

- **Found by:** A tester model, on the fix of seed 2858.
- **Symptom:** With `log.archive_expires`, after `accept-loss`, `status` said that every replica lacks 5,100 entries
  that had only expired. It ended once later writes trimmed the segment before the gap. Nothing was lost.
- **Cause:** That fix gave up no gap after an unlinked segment, also when the archive could no longer supply the gap.
- **Fix:** The gap stays only if the check before a trim fails for that segment. It passes if the segment's objects have
  expired too.
- **Cost:** None.
- **Test:** `ExpiredGapAfterAnUnlinkedSegmentIsGivenUp`. It fails with the earlier code.
- **Tried without success:** Nothing.
