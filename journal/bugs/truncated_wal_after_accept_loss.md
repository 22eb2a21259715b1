# A write-ahead log that was truncated to before an accepted loss kept the abandoned log_id

- **Found by:** A tester model, on real processes.
- **Symptom:** A second `accept-loss` chose a disk of the abandoned log over that replica's intact checkpoint, and dropped
  3,010 acknowledged writes. If the peers had renewed the `log_id`, the replica stopped as `diverged`.
- **Cause:** The replica took its lineage from `identity.lineage` only after a renewal. The earlier lineage was not
  established, so the disk ranked in the previous epoch.
- **Fix:** It also takes that lineage if the checkpoint names it and is from a later epoch than the write-ahead log.
  The file can predate `is_established`, so a committed entry of the epoch sets that flag.
- **Sibling:** After a further loss that no checkpoint has followed, the replica keeps the earlier ID. Its status then
  counts as established through the same entry.
- **Tests:** `test_wal_truncated_before_a_loss_outranks_the_abandoned_log` and
  `WalTruncatedBeforeAnAcceptedLossTakesTheEstablishedLineage`.
