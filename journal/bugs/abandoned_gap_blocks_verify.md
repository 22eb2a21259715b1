# An abandoned gap after surviving objects fails `verify`

- **Found by:** A tester model, on the fix of `abandoned_archive_blocks_restore`.
- **Symptom:** An archive had lost only its newer objects. After `log.abandoned_archive`, `verify` still stopped at the gap,
  `restore` needed `--log-from`, and `LOG.READ` gave `ERR` there.
- **Cause:** Every reader takes the oldest object for the start of a range without gaps.
- **Fix:** None. Moving the older objects away before a start with that setting resolves it, as the test shows.
- **Rejected on paper:** Starting at the latest position that a fork records. Every upgrade writes such a fork, so losses
  before it would pass `verify`, and the surviving entries could not be restored. It needs a record of abandoned ranges.
- **Test:** `KnownIssueAbandonedGapAfterSurvivingObjectsFailsVerification`, an expected failure.
- **Closed later:** An abandonment stores [a declaration](../archive-declarations.md) for each gap
  (`AbandonedGapAfterSurvivingObjectsIsTrimmed`).
