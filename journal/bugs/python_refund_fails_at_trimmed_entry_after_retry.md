# The Python card service stopped at a trimmed refund after a retry

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** It exited at a redelivered refund whose entry was trimmed, if the first attempt of its `LOG.READ` had failed.
- **Cause:** After a retry the client raises `UnknownOutcomeError`, and the service looked for `TRIMMED` only in `RefusedCommandError`.
- **Fix:** It catches both. The other languages have one kind of error.
- **Test:** `test_redelivered_refund_gets_its_reply_after_a_trim`, which fails without the fix.
