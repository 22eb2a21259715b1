# A missing S3 credentials file stopped every start, and quotes became part of the key

- **Found by:** A tester model.
- **Cause:** Creating the store read the file, although each request reads it again. The parser only trimmed values.
- **Fix:** Only requests and `config check` read it. Their error carries no `ENOENT`, which a repair would take for a lost
  object. A value with a quote, white space or a byte outside ASCII is refused by its line number.
- **Tests:** `test_replicas_start_and_commit_without_the_credentials_file`,
  `RefusesQuotesAndCommentsWithoutQuotingTheValue`.
