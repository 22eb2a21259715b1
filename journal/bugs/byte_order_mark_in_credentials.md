# A byte order mark became part of a credential

- **Found by:** An independent tester (a model).
- **Symptom:** The first key of the S3 credentials was missing, and a password file's mark was part of the password.
- **Cause:** Only the key files skipped the mark.
- **Fix:** `remove_byte_order_mark` serves those, the S3 credentials, `hash-password` and `--password-file`.
- **Cost:** A hash that was made from a file with the mark must be made again.
- **Test:** `S3CredentialsTest.ByteOrderMarkHidesNoKey`, `test_refused_first_expiry_ends_it_and_names_no_hold`.
