# `expire-holds` with the role `read` kept running and released nothing

- **Found by:** An independent tester (a model), by reading; then reproduced on real processes.
- **Symptom:** If no hold was due at its start, it answered each later `NOPERM` with a warning and never exited, so a supervisor saw a healthy
  process. The manual promises status 1 if every proxy refuses the first expiry.
- **Cause:** Refusals ended it only before its first complete round, and a round without a due hold counted, although it only reads.
- **Fix:** A refusal also ends it while its first `LEDGER.EXPIRE` is pending. A change of the password while it is idle, and of the role after
  a release, still cause warnings; in a run with both, it resumed each time.
- **Test:** `test_refused_first_expiry_ends_it_after_idle_rounds`, which fails without the fix.
