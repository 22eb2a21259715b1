# A write-ahead log truncated to before a renewal was refused without `identity.lineage`

- **Found by:** an earlier review.
- **Symptom:** The replica did not start until `wal/` was moved away. Nothing was lost.
- **Cause:** Only that file told this from a directory with parts of two logs.
- **Fix:** Before it refuses, the replica asks its peers for up to 3 s, and applies the same check with their lineage.
- **Rejected:** Taking the checkpoint's `log_id`. A shorter `wal/` of another cluster gives the same two IDs, and a recovery would overwrite it.
- **Test:** `test_wal_truncated_before_a_renewal_recovers_without_the_lineage`.
