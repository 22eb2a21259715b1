# `key add` turned an access control list into group access

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** A key ring that one named user could read lost that list, and became readable by its group.
- **Cause:** The fix of `key_add_removes_group_access` copied the group's mode bits, which are then the list's mask.
- **Fix:** A rewritten file keeps its list.
- **Cost:** None.
- **Test:** `test_secret_files.py::test_rewritten_key_ring_keeps_its_access_control_list`. It fails with the earlier
  code.
- **Tried without success:** Nothing.
