# `expire-holds` took a slow login for a later clock, and gave up on absent proxies

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** With a clock that was less than 60 s ahead, it could release holds early by the duration of its login. It
  also exited with 1 if the only reachable proxy refused its first expiry.
- **Cause:** It corrected its clock by the upper bound of the proxy's offset, and counted only the proxies of its
  survey.
- **Fix:** It takes the lower bound. Without `--once`, a refusal ends it only if every listed proxy has given one.
- **Test:** `test_slow_login_does_not_advance_the_tick` and `test_refused_first_expiry_waits_for_a_proxy_that_is_down`.
  Both fail without the fix.
