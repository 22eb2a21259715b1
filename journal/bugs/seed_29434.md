# A page of `LOG.READ` that outlasted the timeout failed at every retry

- **Found by:** The simulator, in seed 29434 on 0ca5ef5, and seeds 62561, 83244 and 95294 on 6dfbf6b.
- **Symptom:** With a request timeout of 50 ms and no remaining fault, `LOG.READ` with a count of 10,000 got `TIMEOUT`
  about 400 times in 20 s, so the final check never reached the end of the log. A page of 5,000 entries took 29 ms, and
  one of 1,000 took 6 ms. No reply was wrong.
- **Cause:** The replica needed longer than `proxy.request_timeout_ms` to read the page. The proxy's `LogReader` discards
  a page that arrives after its readers have timed out, and a retry started a new fetch of the same size. The smaller
  page of an overdue fetch did not apply, since a fetch is replaced only after `kStalledFetchAge`, which is 50 ms too.
- **Fix:** If a read times out during a call to a replica, the proxy's next page from that position has an eighth of the
  bytes, down to 16 KiB. The limit moves on to the following page, doubles after each fast call, and ends with the
  first page that has all of its entries. It belongs to the position, so it survives a reconnection and leaves readers
  of other positions alone.
- **Rejected on paper:** Keeping the late page for the retry. Every page would cost a timeout, and a page that outlasts
  the call's own timeout never arrives.
- **Cost:** A consumer can get three timeouts from each proxy before the page has its minimum size. After a timeout with
  another cause, such as a partition, its next pages are needlessly short.
- **Test:** `RetryOfAPageThatOutlastsTheTimeoutGetsFewerEntries`. Seeds 62561, 83244 and 95294 pass.
