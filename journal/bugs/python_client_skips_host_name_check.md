# The spelling of a URL turned off the Python client's host name check

- **Found by:** A tester model.
- **Symptom:** With `REDISS://`, or a space before the URL, the client accepted another host's certificate.
- **Cause:** The example compared the URL's prefix, while the library parses and normalizes it.
- **Fix:** The example uses the same parser.
- **Cost:** None.
- **Test:** `test_client_checks_the_host_name_for_every_spelling_of_the_scheme`, which fails with the earlier code.
