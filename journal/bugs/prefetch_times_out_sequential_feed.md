# Prefetching made a sequential consumer time out on a slow link

- **Found by:** A tester model, on the first fix of this area.
- **Symptom:** At 16 Mbit/s, some pages got `TIMEOUT`, although each alone took 2.3 s.
- **Cause:** Up to six prefetched pages shared the link with the one that the reader waited for.
- **Fix:** The depth is limited so that all pages, at the recent duration, end before a fetch is overdue.
- **Cost:** Less prefetching for a minute after a slow call.
- **Test:** `LogReadTest.PrefetchesNothingOverASlowLink`. It fails with the earlier code.
- **Tried without success:** Nothing.
