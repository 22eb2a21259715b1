# `bench` overwrote any file

- **Found by:** A tester model, on a204583.
- **Symptom:** `--history`, `--save-log` and `--json` each replaced `request-id.key`, and exited with 0.
- **Cause:** The output streams truncated their files.
- **Fix:** Already fixed in bdd580a, by one check for all three options: an existing file is replaced only if it has
  that output's header.
- **Cost:** None.
- **Test:** `test_output_paths.py::test_bench_replaces_only_its_own_outputs`.
- **Tried without success:** Nothing.
