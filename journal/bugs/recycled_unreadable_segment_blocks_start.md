# An unreadable sector in a recycled log segment prevented the start

- **Found by:** An independent tester (a model).
- **Symptom:** One such sector failed every search that passed it, and every start after the segment's reuse.
- **Cause:** The search and the survey of the free space skipped invalid blocks, but returned read errors.
- **Fix:** Both take up to 64 unreadable blocks for invalid ones. A read ahead that fails is repeated for the needed
  block alone.
- **Cost:** None.
- **Tests:** `UnreadableSectorTest.*`.
