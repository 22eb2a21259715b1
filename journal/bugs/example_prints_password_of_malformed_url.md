# The example clients printed the password of a malformed URL

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** Python printed a part of it, as the invalid port. The URL parsers of Go and Java quote their whole input.
- **Cause:** They passed on their library's error.
- **Fix:** They report a malformed `CIDREL_PROXIES` at their start, without its text.
- **Test:** `test_malformed_url_is_reported_without_its_password`. Of the Java client, only the pattern was run.
