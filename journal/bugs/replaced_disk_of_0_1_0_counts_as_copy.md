# An original directory of 0.1.0 counts as a copy if no entry has followed its recovery (not fixed)

- **Found by:** A tester model, in the fix that [detects copies without file times](copy_of_0_1_0_without_file_times.md).
- **Symptom:** Under 0.1.0, one disk of three was replaced without load. At an upgrade with another replica down, that
  original logged `directory_copied`, and nothing was served until the third replica returned.
- **Cause:** `is_newer_than_log` takes a directory for a copy if its `state-machine` file is newer than the last entry.
  That also holds after a recovery or a restore that no entry has followed.
- **Why it stays:** It is the cost of that detection, without which an old copy can lose a write. The changelog's
  upgrade steps state it, and say to start all replicas, which ends the wait. One write before the upgrade avoids it.
- **Test:** None was added for the false alarm.
- **Not tried:** Comparing with the times of the files in `wal/`, which can be later in a copy too.
