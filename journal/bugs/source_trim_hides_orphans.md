# A returning voter reported the entries of its orphans as trimmed

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** After a takeover by a standby with a retention limit, replaced members without one waited for the last intact voter. When it
  returned, they trimmed to the standby's limit, and one more disk replacement lost 85% of the history.
- **Cause:** The voter's discard left an empty history, so it recorded its source's trim, and reported it until the adoption had reached
  position 1. Peers take a trim as final, and ask about orphans only after a report of a missing entry.
- **Fix:** The report ends at the first orphan, unless the repair has searched the orphans for those positions.
- **Tests:** `EntriesOfOrphansAreNotReportedAsTrimmed`, which fails without the fix, and `OrphansOfAnotherLogOnlyDelayTheReport`.
