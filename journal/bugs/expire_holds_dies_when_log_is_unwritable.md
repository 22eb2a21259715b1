# `expire-holds` exited if its standard error was unwritable

- **Found by:** An independent tester (a model).
- **Symptom:** With its log on a full disk, the first warning of an outage ended it with status 1.
- **Cause:** `fmt::print` throws after a failed write.
- **Fix:** It writes its lines with `fputs`, and ignores a failure.
- **Test:** `test_unwritable_log_does_not_end_it`. It fails without the fix.
