# The heartbeat after an adoption omitted the history gap

- **Found by:** A tester model, on [the retention for a last copy](seed_40297.md).
- **Symptom:** A replica was killed just after it had adopted a checkpoint across a gap. Its peer trimmed the log, and the
  entry's last copy was lost.
- **Cause:** The adoption cleared the storage summary, so one heartbeat had the new checkpoint and no gap.
- **Fix:** The gap index stays until the next summary replaces it.
- **Cost:** None.
- **Test:** `EveryHeartbeatAfterAnAdoptionReportsTheHistoryGap`, which fails with the earlier code.
- **Since then:** That retention and this test are deleted; see [history gaps](../history-gaps.md).
