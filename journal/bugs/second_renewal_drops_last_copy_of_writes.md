# After two renewals, an original disk dropped an acknowledged write

- **Found by:** A tester model, on the fix of `snapshot_before_two_moves_diverges`.
- **Symptom:** The disk recovered silently, although after one renewal it stops and keeps the write.
- **Cause:** Only its last index was compared with the earlier renewal point.
- **Fix:** Its last key is compared too, as for the newest renewal.
- **Cost:** None.
- **Test:** `RenewalScenario.AncestorWithALaterKeyAtTheSameIndexIsNotContinued`.
- **Tried without success:** Nothing.
- **Checked later:** The test fails if only the index is compared. A [general rule](returning_original_is_not_compared_by_hash.md)
  has since replaced this comparison, and the test also varies the hash.
