# `key add` made key files unreadable for the nodes

- **Found by:** A tester model, on a204583.
- **Symptom:** Files of mode 0440 became 0600, and no node could restart.
- **Cause:** Every rewrite applied the mode for a new file.
- **Fix:** One rule in `write_text_file`: a replaced file keeps its owner, its group and its readers.
- **Cost:** A user who is not in a group-readable file's group gets an error instead of changing the group.
- **Test:** `test_secret_files.py::test_rewritten_files_keep_their_readers`. It fails with the earlier code.
- **Tried without success:** Nothing.
