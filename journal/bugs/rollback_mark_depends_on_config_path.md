# Rollback detection depended on the spelling of a path

- **Found by:** A tester model, on a204583.
- **Symptom:** A directory that was rolled back in place and started through another spelling of its path led a view,
  and an acknowledged write was lost.
- **Cause:** The mark in `/dev/shm` was named by the configured path.
- **Fix:** The canonical path names it. `identity.origin` records that path, so a renamed or remounted directory finds
  its mark too. The name of 0.2.0 is read at the upgrade.
- **Cost:** None.
- **Test:** `test_old_disks.py::test_rollback_is_detected_under_another_path`.
- **Tried without success:** Nothing.
