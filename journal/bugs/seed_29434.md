# A page of `LOG.READ` that outlasts the timeout fails at every retry

- **Found by:** The simulator, in seed 29434 on 0ca5ef5 and seed 62561 on 312e1be. The first passes on 312e1be.
- **Symptom:** With a request timeout of 50 ms and no remaining fault, `LOG.READ` with a count of 10,000 got `TIMEOUT`
  about 400 times in 20 s, so the final check never reached the end of the log. No reply was wrong.
- **Cause:** The replica needs longer than `proxy.request_timeout_ms` to read the page. The proxy's `LogReader` discards
  a page that arrives after its readers have timed out, and a retry starts a new fetch of the same size. The smaller
  page of an overdue fetch does not apply, since a fetch is replaced only after `kStalledFetchAge`, which is 50 ms too.
- **Workaround:** Use a smaller count. Seed 62561 passes if only the count of its final read changes:

  | Count | First page | Result |
  |---|---|---|
  | 10,000 | Over 50 ms | 400 timeouts |
  | 5,000 | 29 ms | Passes, with one timeout |
  | 1,000 | 6 ms | Passes |
  | 100 | 1 ms | Passes |

  The default timeout is 5 s, 100 times that of these seeds.
- **Fix:** None, and none was tried. The proxy could keep a late page for the retry, or request fewer bytes after a timeout.
- **Test:** `KnownIssuePageThatOutlastsTheTimeoutFailsAtEveryRetry`, an expected failure. It also reads 1,000 entries.
