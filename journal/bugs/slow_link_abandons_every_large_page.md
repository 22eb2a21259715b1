# Large feed pages timed out on a slow link

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** At 16 Mbit/s, 5 of 5 pages of 4 MiB got `TIMEOUT`. Release 0.2.0 served each in 2.4 s.
- **Cause:** The fix of `log_read_times_out_with_healthy_majority` took a slow call for a stalled one, and repeated it
  in full every second. Another consumer's small reads made it forget the slow duration.
- **Fix:** The replacement of an overdue call takes an eighth of the page. Slow durations are kept for a minute,
  whatever faster calls follow. They raise the overdue age to at most 3/5 of the request timeout, so a stalled replica
  is still left in time.
- **Cost:** A short page when the link first turns slow.
- **Test:** `LogReadTest.ServesLargePagesOverASlowLink`. It fails with the earlier code.
- **Tried without success:** Nothing.
