# A last disk without `wal/` never finished the repair of its checkpoint

- **Found by:** A tester model.
- **Symptom:** The last disk of three had an empty `wal/` and damaged runs. `accept-loss` always asked to wait for the repair.
- **Cause:** A rebuild started only after a failed transfer, and no transfer starts while the replica's log is unverified.
- **Fix:** A rebuild also starts once the log has been unverified for the rebuilder's retry delay. An ordinary restart thus
  still tries a transfer first.
- **Test:** `test_last_disk_without_its_wal_reports_lost_ids`.
