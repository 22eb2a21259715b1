# A discard that never happened stayed prepared

- **Found by:** A tester model, by reading. It was reproduced in a unit test only.
- **Symptom:** If a replica kept its log after it had prepared a discard, a later discard kept no orphans of the newest entries.
- **Cause:** Only the discard itself reset the preparation.
- **Fix:** A preparation holds for one last position, and a commit or a state transfer ends it.
- **Cost:** None. Such a replica still writes no reference segments until it restarts.
- **Tests:** `DiscardTest.SecondPreparationKeepsTheEntriesAfterAnAbandonedOne`, which fails with the earlier code, and
  `StorageQueuesTest.CommitEndsThePreparationOfADiscard`.
