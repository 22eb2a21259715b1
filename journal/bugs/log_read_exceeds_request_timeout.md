# `LOG.READ` was answered after almost twice the request timeout

- **Found by:** A tester model, on a204583.
- **Symptom:** `TIMEOUT` came after 8.5 s.
- **Cause:** The internal `LOG.TAIL` and the fetch each had a timeout, and the second was checked only between calls.
- **Fix:** Already fixed in bdd580a: one deadline from the request's arrival, enforced by a timer. The script now
  measures 5.0 s.
- **Cost:** None.
- **Test:** `LogReadTest.TimeoutIncludesTheCommitOfTheTailAndEndsTheFetch` and `TimesOutWhileItsFetchIsBlockedOrQueued`.
  The first fails if the deadline counts from the commit of `LOG.TAIL`.
- **Tried without success:** Nothing.
