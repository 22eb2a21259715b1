# Proxies of 0.4.0 outvote the proxy that contradicts a fast clock

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** With one of three proxies upgraded and a clock that was 8 days ahead, `expire-holds` released a hold a week early.
- **Cause:** `measure_clock_offset` gives a proxy without `server_time_usec` the offset 0, so it agrees instead of abstaining.
- **Fix:** Open. No attempt has been made.
- **Test:** None.
