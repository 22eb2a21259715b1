# A shorter original disk dropped an acknowledged write

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** After a restore from snapshots of different moments, it recovered instead of stopping, after the restored
  cluster was moved once more.
- **Cause:** No hash covered the end of a log that is shorter than the renewal point; see
  `returning_original_is_not_compared_by_hash`.
- **Fix:** A later disk stops unless it has a proof. That entry has the rule and its cost.
- **Test:** `RenewalScenario.OriginalKeepsAWriteThatLongerSnapshotsLackAfterASecondRenewal`.
- **Tried without success:** Stopping only originals with uncommitted entries.
