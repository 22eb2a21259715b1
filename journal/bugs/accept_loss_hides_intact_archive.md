# After `accept-loss`, the new log could not read an intact archive

- **Found by:** A tester model.
- **Symptom:** The last disk had lost `wal/`, and its `history/bounds` was damaged. Afterwards trimmed positions gave
  `was archived, but is missing from the archive`, although the objects were intact under the old `log_id`.
- **Cause:** Without `wal/` the replica reports no `log_id`, so the new lineage did not list the old log as replaced.
  Without `bounds`, a replica searches the archive only under the replaced IDs.
- **Fix:** The lineage also lists the logs that a replica names in `stored_log`. A fork still needs an equal entry.
- **Not checked:** The tester saw the same symptom once on a last disk that kept `wal/` and had lost `history/`.
- **Test:** `test_last_disk_without_wal_and_bounds_reads_its_archive`.
