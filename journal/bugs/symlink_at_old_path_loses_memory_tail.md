# A link at a renamed directory's old path hid its memory tail

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** With `memory` durability, after `kill -9`, `mv` and `ln -s`, every replica logged `wal_tail_lost`.
- **Cause:** Any anchor at the recorded path counted as a running original's, also this directory's own through the
  link.
- **Fix:** The recorded path is resolved before the comparison.
- **Cost:** None.
- **Test:** `test_old_disks.py::test_renamed_directory_keeps_its_memory_tail[True]`. It fails with the earlier code.
- **Tried without success:** Nothing.
