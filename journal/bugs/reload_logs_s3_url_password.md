# `reload` logged a password inside `log.archive_s3_url`

- **Found by:** A tester model, on a204583.
- **Symptom:** Every node logged the whole URL as a setting that it did not apply.
- **Cause:** The URL was validated only when the store was opened.
- **Fix:** The parser refuses user information and a query in the URL, without quoting it. So no later code can log
  them.
- **Cost:** None: the store never accepted such a URL.
- **Test:** `test_secret_files.py::test_archive_url_with_credentials_is_refused_without_quoting_it`. It fails with the
  earlier code.
- **Tried without success:** Nothing.
