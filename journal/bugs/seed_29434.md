# A seed's final read of the log timed out

- **Found by:** The simulator, in seed 29434 on 0ca5ef5.
- **Symptom:** After the faults, `LOG.READ` with a count of 10,000 got `TIMEOUT` 399 times in 20 s and four pages, so the
  check never reached the end of the log. No reply was wrong.
- **Cause,** from the trace only: The seed has a request timeout of 50 ms, and its second page took 46 ms. A retry starts
  a page anew, so one that takes longer than the timeout rarely succeeds.
- **Fix:** None. `TIMEOUT` is the documented answer to a read that outlasts `proxy.request_timeout_ms`, and a smaller
  count or the default timeout should avoid it. Neither was tried. The seed passes on 8167d2e, with another schedule.
