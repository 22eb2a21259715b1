# Subcommands exited with 0, or aborted, on a full disk

- **Found by:** A tester model, on a204583.
- **Symptom:** `config show > FILE` left an empty file and succeeded. `config reference` died of an uncaught exception.
- **Cause:** Nothing checked standard output, or caught the exception of `fmt::print`.
- **Fix:** One check for every subcommand, in `run_cli`.
- **Cost:** None.
- **Test:** `test_secret_files.py::test_unwritable_output_is_a_failure`. It fails with the earlier code.
- **Tried without success:** Nothing.
