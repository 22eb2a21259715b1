# `restore` omitted the writes in `wal/`

- **Found by:** A tester model, on a204583.
- **Symptom:** From a diverged replica that held position 1,100, it restored only through 984.
- **Cause:** The history ends at the last segment, and a clean stop writes no checkpoint.
- **Fix:** If the other sources end too early, the restore executes the synced entries after the checkpoint in a
  temporary storage, with deduplication, and uses the resulting history as one more source. That covers `kill -9` too,
  which a checkpoint at the stop would not. The unsynced suffix is left out, because the leader may have ordered it
  differently.
- **Cost:** A second copy of the checkpoint on the target's disk while it runs. A memory tail in `/dev/shm` is not read.
- **Test:** `test_restore_sources.py::test_restore_recovers_the_writes_in_the_write_ahead_log`. It fails with the
  earlier code.
- **Tried without success:** Executing the log in the target itself cannot stop at a position inside a batch.
