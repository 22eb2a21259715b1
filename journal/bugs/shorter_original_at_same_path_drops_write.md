# A shorter original disk dropped an acknowledged write

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** After a restore from snapshots of different moments, it recovered instead of stopping, at the path where
  its copy had run.
- **Cause:** No hash covered the end of a log that is shorter than the renewal point; see
  `returning_original_is_not_compared_by_hash`.
- **Fix:** A later disk stops unless it has a proof. That entry has the rule and its cost.
- **Test:** `RenewalScenario.OriginalAtThePathOfItsCopyKeepsAWriteThatLongerSnapshotsLack`.
- **Tried without success:** Stopping only originals with uncommitted entries.
