# The loss of the unsealed segment destroyed the sealed log

- **Found by:** A tester model, on a204583.
- **Symptom:** The intact sealed segments were recycled, and their entries were unreadable for good.
- **Cause:** Without a readable unsealed block, sequences and bookmarks started from 0.
- **Fix:** They continue those of the newest sealed block. If the manifest is lost too, segment numbers continue the
  sealed ones.
- **Cost:** None.
- **Test:** `SegmentedLogTest.SealedEntriesSurviveLossOfAllUnsealedSegments`.
- **Tried without success:** Nothing.
