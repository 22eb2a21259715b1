# A directory of 0.1.0 that was copied without file times passed as an original

- **Found by:** Reading the code, during the work on [rollbacks](rollback_across_reboot.md).
- **Symptom:** After `cp -r`, the upgrade trusted the directory, so an old copy could lose a write.
- **Cause:** Release 0.1.0 recorded no inodes, and the only test looked for files that are dated before their birth.
- **Fix:** 0.1.0 writes `state-machine` once, at the first start, and its keys have wall-clock deadlines. In an original,
  that file is older than the newest entry. A copy without times dates it after every entry, and counts as a copy.
- **Cost:** So does an original that got no entry after its first start, such as a new disk in an idle cluster. An
  upgrade then needs f+1 other originals, or all replicas.
- **Limits:** It compares two clocks. A copy escapes if the cluster's time was ahead of the copying machine's by more
  than the age of the newest entry.
- **Test:** `test_old_disks.py::test_directory_of_0_1_0_without_file_times_is_a_copy`.
- **Rejected:** Taking every directory of 0.1.0 for a copy. No upgrade could then finish with a replica down.
