# A renamed directory lost its memory tail

- **Found by:** A tester model, on the fix of the memory tail's name.
- **Symptom:** After `kill -9` and `mv`, the cluster needed `accept-loss`.
- **Cause:** The tail was looked up only by the current path.
- **Fix:** A directory that is no copy also tries the path in `identity.origin`.
- **Cost:** None.
- **Test:** `test_old_disks.py::test_renamed_directory_keeps_its_memory_tail`.
- **Tried without success:** Nothing.
