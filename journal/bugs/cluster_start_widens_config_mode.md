# `cluster start --set` made `cluster.toml` world-readable

- **Found by:** A tester model, on bdd580a.
- **Symptom:** A file of mode 0600 with password hashes became 0644.
- **Cause:** As in `key_add_removes_group_access`.
- **Fix:** One rule in `write_text_file`: a replaced file keeps its owner, its group and its readers.
- **Cost:** None.
- **Test:** `test_secret_files.py::test_rewritten_files_keep_their_readers`. It fails with the earlier code.
- **Tried without success:** Nothing.
