# Removed old voters served for good beside the standby

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** After a takeover and `member remove`, both regions acknowledged a debit of the same funds, 30 s after
  they had reconnected.
- **Cause:** Only a datagram told an old voter of the takeover, and the standby no longer had its address.
- **Fix:** A serving voter asks silent members over TCP, which needs only its own addresses. If the successor has
  removed it, it stores that Membership before it exits, so a restart does not serve either.
- **Cost:** One TCP attempt from each voter every 0.4 to 0.9 s for each silent member. The old voters still serve for
  that long after a reconnection.
- **Test:** `LineageScenario.RemovedOldVotersExitAtTheirFirstContactAndStayStopped`.
