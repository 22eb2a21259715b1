# A usage error aborted if standard error was unwritable

- **Found by:** A tester model, on [the fix for unwritable output](unwritable_output_exits_zero.md).
- **Symptom:** `cidrel status --confg=x 2>/dev/full` ended with `SIGABRT` instead of exit status 2.
- **Cause:** `fmt::print` throws on a failed write, and this call preceded the handler around the subcommand.
- **Fix:** A guard for this case: `std::fputs`. It was the only such call in the parsing of arguments.
- **Cost:** None.
- **Test:** `test_usage_error_keeps_its_exit_status_without_standard_error`, which fails with the earlier code.
