# `restore` and `verify` did not retry during a rotation of the credentials

- **Found by:** An independent tester (a model).
- **Symptom:** Both exited at once if the file was empty for a second.
- **Cause:** Only `EAGAIN` is retried, and that error had no number. `ExpiredToken` and `OperationAborted` were final
  too.
- **Fix:** All of them are transient.
- **Cost:** With a wrong path, the tools fail after 60 s instead of at once.
- **Test:** `IncompleteCredentialsAreATransientFailure`.
