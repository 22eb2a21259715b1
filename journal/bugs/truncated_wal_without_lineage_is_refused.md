# A write-ahead log truncated to before a renewal is refused without `identity.lineage` (open)

- **Found by:** An earlier review. `test_wal_truncated_before_a_renewal_recovers_without_the_lineage` is its expected failure.
- **Symptom:** The replica does not start until `wal/` is moved away. Nothing is lost.
- **Considered, not built:** Taking the checkpoint's `log_id` whenever the file is missing and the write-ahead log ends before the
  checkpoint. A shorter `wal/` of another cluster, beside the same missing file, gives the same two unrelated IDs, and a recovery would
  overwrite it. The checkpoint has a hash only where a view's first write is, which the remaining records need not include. The replica
  would also hold the new ID without the IDs that it replaces.
- **Left to try:** Asking the peers for their lineage before the write-ahead log is opened.
