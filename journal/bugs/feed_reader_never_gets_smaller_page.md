# A consumer near the tail got `TIMEOUT` for good on a slow link

- **Found by:** An independent tester (a model).
- **Symptom:** At 2 Mbit/s, 100 entries of 64 KiB behind, it got 17 timeouts in a row.
- **Cause:** It joined a feed, which answers only once it holds the whole range, and ignores the page limit that a
  timeout sets for the reader's position.
- **Fix:** A read whose position has a page limit fetches its own pages, until one is complete.
- **Test:** `LiveFeedTest.ConsumerGetsSmallerPagesAfterATimeoutOnASlowLink`. It fails without the fix.
