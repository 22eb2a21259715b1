# The log retained for a stopped peer displaced another peer's catch-up log

- **Found by:** A tester model, as a regression of c6b2515.
- **Symptom:** With a history gap, small disks and one of five replicas down, another one needed a transfer after missing 90 MB.
- **Cause:** The oldest segments could take all of `affordable_count`.
- **Fix:** Up to half of it is reserved for the newest segments.
- **Cost:** While both ranges compete, each gets a sixth of the free space above the reserve instead of a third.
- **Test:** `OldestEntriesForPeerDoNotDisplaceTheNewest`.
- **Since then:** That retention and this test are deleted; see [history gaps](../history-gaps.md).
