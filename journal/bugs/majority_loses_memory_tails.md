# With `memory`, a majority can lose its newest writes

- **Found by:** The documentation of 0.2.0.
- **Symptom:** A majority that loses power or `/dev/shm` lacks its unflushed records.
- **Cause:** That is the price of `durability = "memory"`.
- **Fix:** None was needed: such replicas log `wal_tail_lost`, refuse to serve, and name `accept-loss` in their status.
- **Cost:** None.
- **Test:** `test_old_disks.py::test_majority_without_its_memory_tails_refuses_service`, which also passes on bdd580a.
- **Tried without success:** Nothing.
