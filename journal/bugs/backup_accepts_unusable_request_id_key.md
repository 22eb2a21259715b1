# `backup` accepted a key that does not load

- **Found by:** A tester model.
- **Symptom:** With an empty key file, `backup` exited with 0, and the backup could not be restored.
- **Cause:** It copied the file as text. The comparison with the replicas' settings omits a key that does not load.
- **Fix:** It loads the key first.
- **Cost:** None.
- **Test:** `test_backup_refuses_a_key_that_does_not_load`. It fails with the earlier code.
- **Tried without success:** Nothing.
