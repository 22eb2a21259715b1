# `rewind` missed reordered entries

- **Found by:** A tester model.
- **Symptom:** `accept-loss` kept a follower's order of two transfers, and 300 equal writes after them. `rewind` moved
  nothing, so the statements credited another account than the ledger did.
- **Cause:** It searched backward, and took one equal entry for proof of an equal prefix.
- **Fix:** The search continues past equal entries, for 10 million of them or until the log is unreadable.
- **Cost:** A rewind reads those entries.
- **Tried without success:** Comparing forward from position 1. A tester model showed that it failed at an object in cold
  storage, and when trimming overtook it (`rewind_needs_oldest_entries`).
  `test_rewind_does_not_need_the_oldest_entries` fails with that code.
- **Test:** `test_rewind_finds_a_difference_before_many_equal_entries`, which fails with the earlier code.
