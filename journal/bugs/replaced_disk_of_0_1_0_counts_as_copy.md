# An original directory of 0.1.0 counts as a copy if no entry has followed its recovery (not fixed)

- **Found by:** A tester model, in the fix that [detects copies without file times](copy_of_0_1_0_without_file_times.md).
- **Symptom:** Under 0.1.0, one disk of three was replaced without load. At an upgrade with another replica down, that
  original logged `directory_copied`, and nothing was served until the third replica returned.
- **Cause:** `is_newer_than_log` takes a directory for a copy if its `state-machine` file is newer than the last entry.
  That also holds after a recovery or a restore that no entry has followed.
- **Why it stays:** It is the cost of that detection, without which an old copy can lose a write. The changelog's
  upgrade steps state it, and say to start all replicas, which ends the wait. One write before the upgrade avoids it.
- **No fix is possible:** Two cases have identical evidence: a directory whose files were all created at one time, after its newest entry.
  1. A recovery wrote them, and no write has followed. The directory may vote beside one lagging peer.
  2. `cp -r` wrote them from a snapshot. This replica and the absent one may have committed a write since that snapshot, so it must not.

  Release 0.1.0 stored neither an inode nor the time of a recovery. The times in `wal/` do not help: both a recovery and a copy write those
  files within a period that depends on their size.
- **Test:** `test_directory_that_0_1_0_has_recovered_after_the_last_write_is_no_copy` is the expected failure.
