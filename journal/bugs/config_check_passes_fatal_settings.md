# `config check` passed settings that a replica cannot use

- **Found by:** A tester model, on a204583.
- **Symptom:** A memory limit below 512 MiB, and an `archive_dir` that is a file, passed.
- **Cause:** The first was checked only at a start, and the second never.
- **Fix:** `config check` runs the replica's own memory budget, and with `--name` requires an existing `archive_dir` to
  be a writable directory.
- **Cost:** Run it as a user who may write to the archive.
- **Test:** `test_secret_files.py::test_config_check_refuses_unusable_settings`. It fails with the earlier code.
- **Tried without success:** Nothing.
