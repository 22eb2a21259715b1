# A file system without inodes stopped reads

- **Found by:** A tester model, on a204583.
- **Symptom:** Writes and reads got `TIMEOUT`, with no warning and no `NOSPACE`.
- **Cause:** Only bytes were monitored.
- **Fix:** Free inodes, and quotas on them, are a resource with a reserve like the others.
- **Cost:** None.
- **Test:** `test_no_space.py::test_shortage_of_inodes_refuses_only_new_writes`. Quotas on inodes were not tried on a
  file system.
- **Tried without success:** Nothing.
