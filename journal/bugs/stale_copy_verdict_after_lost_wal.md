# A recovered replica counted as a copy at every restart

- **Found by:** A tester model, on real processes.
- **Symptom:** A directory that had once counted as a copy lost `wal/` across a reboot, and recovered. After each clean
  restart it was a copy again and did not vote, so a connected majority committed nothing.
- **Cause:** The verdict in `identity.origin` applied until the log passed the sequence at which it was judged. A new log
  begins at sequence 0.
- **Fix:** Each start to which the verdict applies records its own last sequence, so the next record ends the verdict.
  That caused [a regression](copy_verdict_is_lost.md), so it is now recorded only once the replica participates.
- **Sibling:** A start without `wal/` and without a reboot erased a verdict that the replica had not yet acted on. When
  `wal/` returned, the copy counted as an original. The record now has a checksum of the judged log's last sequence,
  incarnations and `log_id`, and the verdict still applies to that log. Merely clearing the verdict would widen this hole.
- **Cost:** 8 bytes at the end of the record, and one write at such a start. A log that returns without a reboot counts
  as rolled back. A stale verdict of 0.2.0, or one on a full disk, applies once more.
- **Tests:** `StoredTrustTest` and `test_recovered_replica_is_no_copy_at_its_next_start`.
