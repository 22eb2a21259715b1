# `rewind` missed reordered entries

- **Found by:** A tester model.
- **Symptom:** `accept-loss` kept a follower's order of two transfers, and 300 equal writes after them. `rewind` moved
  nothing, so the statements credited another account than the ledger did.
- **Cause:** It searched backward, and took one equal entry for proof of an equal prefix.
- **Fix:** It compares every entry, from the oldest that the new log has. Trimmed entries cannot be compared.
- **Cost:** A rewind reads the whole log up to the first difference.
- **Test:** `test_rewind_finds_a_difference_before_many_equal_entries`, which fails with the earlier code.
