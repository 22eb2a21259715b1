# A rewritten key ring inherited its directory's default access control list

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** Another user could then read it, and its group could not.
- **Cause:** The temporary file inherits that list, and the copied mode opened its mask.
- **Fix:** A file without a list is replaced by one without a list.
- **Cost:** None.
- **Test:** `test_secret_files.py::test_rewritten_key_ring_keeps_its_access_control_list`. It fails with the earlier
  code.
- **Tried without success:** Nothing.
