# The largest command of 0.4.0 got `ERR` after the upgrade

- **Found by:** An independent tester (a model), on this round's fixes.
- **Symptom:** The retry of an acknowledged write of 262,045 bytes was refused as too large.
- **Cause:** The new attribute and the marker took three bytes of the same limit.
- **Fix:** The limit is that of 0.4.0. Such a command waits until its connection has no submitted one, and then uses the
  four bytes that are reserved for a segment's gap.
- **Test:** `OversizedCommandTest.CommandOrReplyThatExceedsAnEmptyBatchGetsAnError`.
