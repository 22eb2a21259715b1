# Proxies of 0.4.0 outvoted the proxy that contradicts a fast clock

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** With one of three proxies upgraded and a clock that was 8 days ahead, `expire-holds` released a hold a
  week early.
- **Cause:** `measure_clock_offset` gave a proxy without `server_time_usec` the offset 0, so it agreed instead of
  abstaining.
- **Fix:** Such a proxy does not vote, so the earliest reported clock counts. If a later survey finds only such proxies,
  the last correction stays.
- **Limit:** If no proxy has ever reported a time, the tool has only its own clock, as in 0.4.0.
- **Test:** `test_proxies_without_a_clock_do_not_vote`. It fails without the fix.
