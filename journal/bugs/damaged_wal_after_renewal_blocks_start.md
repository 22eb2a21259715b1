# A write-ahead log that had lost a renewal counted as another directory's

- **Found by:** A tester model, on real processes. The siblings come from a model's review.
- **Symptom:** After a renewal of the `log_id` and a checkpoint, a truncated segment made every start and `restore` fail.
  On a last disk, `accept-loss` resumed from position 0.
- **Cause:** The check for mixed directories allowed a checkpoint to precede the write-ahead log's renewal, but not the
  reverse.
- **Fix:** If `identity.lineage` names both logs, the replica takes that lineage and counts as incomplete. Skipping the
  check is not enough by the code: under the old ID, a checkpoint past the renewal point counts as abandoned writes. A
  write-ahead log that went on under the old ID is still refused.
- **Siblings:** The same rule covers a log that ends among the records of 0.1.0 or in a proposal that did not prevail, and
  one whose later entries follow a gap. `accept-loss` called a log from before two renewals unrelated; it now compares that
  log with the first renewal's point, which a replica's status lists in `earlier_renewals`.
- **Limits:** Without a readable `identity.lineage`, nothing tells this damage from a mixed directory, so it is refused
  until `wal/` is moved away. A damaged log of the abandoned history is accepted if it shows no later view and no entry
  after the checkpoint; it then supplies no entry.
- **Tests:** `LogOriginTest`, `ComparesALogWithTheFirstOfTwoRenewals` and `test_damaged_wal_origin.py`.
  The expected failure is `test_wal_truncated_before_a_renewal_recovers_without_the_lineage`.
