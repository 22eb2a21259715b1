# Wrong passwords from a client's own address delay its login (a limit)

- **Found by:** A tester model, as the remainder of `distinct_wrong_passwords_starve_login`.
- **Symptom:** With 20 distinct wrong passwords pending for one user and IP address, the right one waits for their hashes.
- **Cause:** Such attempts differ only in their passwords.
- **Why it stays:** No fix is possible that keeps the limit on guessing. Suppose that a right password were accepted
  within k hashes, whatever else is pending. A guesser could then send N passwords at once, wait for k hashes, and know
  that all are wrong. That is `cached_password_bypasses_slow_hash`.
- **Rejected:** Serving the newest attempt first passes the test, but starves every login that a guess overtakes.
  Refusing attempts beyond a count for each address refuses the right one too. A short fast hash as a filter speeds up
  guessing by the same factor by which it shortens the delay.
- **Tried:** Letting passwords of 43 bytes or more use the cache during a suspension. In a unit test, such a login then passed 20 pending guesses,
  but not before its first success after a start. It was not kept: it removes the limit on guessing for those passwords, and a length proves no
  entropy.
- **Test:** `test_wrong_passwords_from_the_same_address_do_not_prevent_a_login`: the delay is the only effect.
  `test_wrong_passwords_from_the_same_address_do_not_delay_a_login` has the bound of five hashes, as an expected failure.
