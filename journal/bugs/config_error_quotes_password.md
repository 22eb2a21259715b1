# An error of the configuration quoted a password

- **Found by:** An independent tester (a model).
- **Symptom:** `password_hash = 4711` appeared in the error, and so in `reload_failed`.
- **Cause:** Errors quote a value of the wrong type, and the TOML parser quotes the text at which it stops.
- **Fix:** For `password_hash` the error names only the type, and a syntax error in a line with `password` has a fixed
  text.
- **Later find:** The error for an inline login with a tab, a leading space or `HELLO` quoted its first 21 bytes, and `--address` quoted a URL
  with its password. They now quote only the first word, and nothing before an `@`.
- **A third find,** by a second reader (a model): `ERR unknown command` quoted a whole `AUTH` line that was sent as one element, and the
  command line quoted the value of an unknown `--password`. They now name only the first word, and the first unknown argument up to any `=`.
- **A fourth find,** by an independent tester (a model): a positional argument, `-aPASSWORD`, `--address host:port,password=`, `--set`, `config show`
  of a plaintext `password_hash`, the error after `MULTI`, and the audit event for `redis://PASSWORD@host`, which redis-py sends as the user. The
  third fix had removed known forms of a password; the command line now quotes only names of options and subcommands. Eight new tests were seen to fail
  without the fix; the one with three parts failed at its first. Its other two parts, each run alone on the earlier binary, failed too: the error after
  `MULTI` and the audit event both had the password.
- **A fifth find,** by an independent tester (a model): `--json=PASSWORD`, `--rate PASSWORD` and `--password-file PASSWORD`. Choices and `--tls-key`
  did the same. No usage error now quotes a value, for any flag, number or choice, and the two options for secret files are named without their paths.
  Seven new cases failed without the fix. The case `--durability ram` of `test_bad_option_fails_and_creates_nothing` expected the value, and now
  expects the option and its choices.
- **Limit:** Errors still quote other paths, node names and addresses, as in `--config PASSWORD`, since the operator needs them to find the cause.
- **Tests:** `test_quoted_passwords.py`, `ErrorsQuoteNoPassword`, `RefusedInlineCommandIsQuotedWithoutItsArguments` and `InvalidAddressIsQuotedWithoutItsCredentials`.
