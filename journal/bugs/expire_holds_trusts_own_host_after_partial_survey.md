# `expire-holds` trusted a fast clock for ten minutes after a partial survey

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** It shared a wrong clock with one of three proxies, and the others were down for its first second. It
  released holds early long after they were back.
- **Cause:** Only a contradiction shortened the interval between surveys.
- **Fix:** While no majority confirms the clock and a listed proxy is silent, it repeats the survey every 5 s, and keeps
  the earliest clock that it has seen.
- **Limit:** While every proxy that answers shares its error, it releases holds by that clock. Waiting for a majority
  would stop all expiry while most proxies are down.
- **Test:** `test_clock_that_a_minority_has_confirmed_is_compared_again`. It fails without the fix.
