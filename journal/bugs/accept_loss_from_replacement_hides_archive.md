# A new log did not inherit archived entries that its replicas lacked

- **Found by:** An independent tester (a model).
- **Symptom:** After `accept-loss` from a disk that was still copying, or that had lost `history/`, intact archived
  entries counted as lost.
- **Cause:** A fork ended at the first entry that the replica could not compare with its own copy.
- **Fix:** Before the repair gives a range up, `ForkProver` looks for the last position at which a replaced log has this
  log's branch and request hash, and writes a fork through it. The hash comes from a stored entry, the next segment, the
  checkpoint, or the deduplication records. Each start does the same for the trimmed entries, which also links what
  release 0.4.0 has hidden.
- **Cost:** Some listings every 10 s while a range is lost, and one scan of the deduplication index if the archive ends
  inside a gap. The fork has the existing format.
- **Not changed:** Entries of releases 0.1.0 and 0.2.0 have no hash, and still need a comparison.
- **Tests:** `ReplacedLogTest.*`.
