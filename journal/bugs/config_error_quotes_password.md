# An error of the configuration quoted a password

- **Found by:** An independent tester (a model).
- **Symptom:** `password_hash = 4711` appeared in the error, and so in `reload_failed`.
- **Cause:** Errors quote a value of the wrong type, and the TOML parser quotes the text at which it stops.
- **Fix:** For `password_hash` the error names only the type, and a syntax error in a line with `password` has a fixed
  text.
- **Test:** `ConfigTest.ErrorsQuoteNoPassword`.
