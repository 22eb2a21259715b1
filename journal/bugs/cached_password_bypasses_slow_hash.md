# The password cache allowed guesses without the slow hash

- **Found by:** A tester model, on bdd580a.
- **Symptom:** Once a user had logged in, the lack of a prompt `OK` refuted about 3,000 guesses a second.
- **Cause:** Every attempt was compared with the cache, and a reset cancelled its slow hash.
- **Fix:** A miss suspends the cache for that user and IP address. Each slow hash ends the oldest suspension, and one is
  computed even if the client has left. Meanwhile that address takes the slow path for every password, so silence
  reveals nothing. A repeat of one of the last 16 misses suspends nothing, so clients with an outdated password do not
  slow the others. Each new address gets one guess in advance, up to 16,384 suspensions; then all addresses are
  suspended.
- **Cost:** Whoever keeps sending new wrong passwords from an address, such as a load balancer's, now delays that user's
  logins from that address even after the first one.
- **Test:** `LoginIsolationTest.CacheMissSuspendsTheLookupsOfItsHostForOneHash` and
  `SuspensionsEndWithoutFurtherAttempts`.
