# The TLS key and the S3 credentials were accepted with mode 0666

- **Found by:** A tester model, on a204583.
- **Symptom:** `config check` passed, and the proxy served.
- **Cause:** Only the key files' loader checked the mode.
- **Fix:** One function checks every secret: at each load of the TLS key, and for the S3 credentials at a replica's
  start and in `config check`.
- **Cost:** An upgrade step for files that others can read.
- **Test:** `test_secret_files.py::test_world_readable_secret_is_refused`. It fails with the earlier code.
- **Tried without success:** Nothing.
