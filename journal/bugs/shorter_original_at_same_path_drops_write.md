# A shorter original disk drops an acknowledged write (open)

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** After a restore from snapshots of different moments, it recovered instead of stopping, at the path where
  its copy had run.
- **Cause:** No hash covers the end of a log that is shorter than the renewal point; see
  `returning_original_is_not_compared_by_hash`.
- **Fix:** None yet. The disk must get the renewed log's hash at its own end from a peer, and stop if none has it.
- **Test:** `RenewalScenario.KnownIssueCopyDropsAWriteThatLongerSnapshotsLack` expects the failure of the common cause.
- **Tried without success:** Stopping only originals with uncommitted entries.
