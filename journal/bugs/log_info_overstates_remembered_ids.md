# `LOG.INFO` called an ID remembered whose retry debited again

- **Found by:** An independent tester (a model).
- **Symptom:** With a retention of 1,000, `LOG.INFO` gave the tail 2001 and `first_deduplicated_position` 2. No write followed, and a retry of the
  write at position 2 committed again.
- **Cause:** The field used the threshold of the batch's known position, which is outdated after writes through another proxy.
- **Fix:** It uses that of the tail, the highest that a retry can know.
- **Test:** `LogInfoOfAnOutdatedProxyCountsNoExpiredId`, which fails without the fix.
