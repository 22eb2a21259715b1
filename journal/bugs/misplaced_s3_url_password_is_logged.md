# The password of a misplaced URL was logged

- **Found by:** A tester model, on [an earlier fix](reload_logs_s3_url_password.md).
- **Symptom:** A reload logged a URL with credentials that was given as `log.archive_dir`, or in an array.
- **Cause:** Errors about a value's type, and lists of changed settings, quoted any value.
- **Fix:** Both redact the user information of a URL, in every setting.
- **Cost:** None.
- **Test:** `test_reload_does_not_quote_the_password_of_a_misplaced_url`. Both cases fail with the earlier code.
