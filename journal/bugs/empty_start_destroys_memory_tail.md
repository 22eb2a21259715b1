# A start on an empty directory destroyed the original's memory tail

- **Found by:** A tester model.
- **Symptom:** With `durability = "memory"`, killed replicas started once without their volumes. When the volumes returned,
  the cluster needed `accept-loss`, and lacked up to 4 acknowledged writes.
- **Cause:** The tail is named by the path, and each start removed the tail at its path, whatever its token.
- **Fix:** A start that cannot use that tail first copies its unflushed records to a name with the token. Recovery also
  looks there.
- **Rejected:** The token in every tail's name. Each lost disk would then leave `wal.buffer_bytes` in `/dev/shm`.
- **Cost:** If the original never returns, its unflushed records stay in `/dev/shm` until a reboot. Without room for them,
  the start logs `wal_tail_not_saved`, and the original later counts as incomplete.
- **Test:** `test_start_on_an_empty_directory_keeps_the_memory_tail_of_the_original`.
