# A backward clock step made a directory count as a copy

- **Found by:** A tester model, on a204583.
- **Symptom:** Three of five replicas with their original disks committed nothing.
- **Cause:** A segment modified before its birth was taken for the work of `rsync -a`. The added test of the change time
  in bdd580a still depended on the wall clock.
- **Fix:** `wal/manifest` records a checksum of the segments' inode numbers and birth times, which also exposes a copy
  of `wal/` that keeps no times. Times decide only where that checksum is unavailable: at an upgrade, or with a missing
  segment.
- **Cost:** One `statx` for each new segment.
- **Test:** `test_old_disks.py::test_file_times_do_not_make_a_directory_a_copy` and
  `OldDiskScenario.CopyOfOnlyTheWriteAheadLogIsDetected`.
- **Tried without success:** Nothing.
