# A second slow leader kept its view for 30 s

- **Found by:** A model, as the price of [the guard against circles](../peer-health.md).
- **Cause:** A successor that was about as slow as its predecessor took that delay for one of the role.
- **Fix:** Not if the predecessor's round trip and flushes still explain its delay while it follows. Loss is not in
  that round trip, so the successor also compares its own link to the predecessor with those to its majority.
- **Checked:** The scenario with loss fails without that comparison.
- **Open:** A CPU quota that only a leader reaches. Two such replicas look exactly like five, for which
  `LeadershipStopsMovingIfEveryLeaderReachesItsQuota` requires that the role stays.
- **Tests:** `SuccessorWhoseLinkSlowsDownAtOnceHandsOverToo`, `SuccessorWhoseLinkBecomesLossyAtOnceHandsOverToo`,
  and the expected failure `KnownIssueSuccessorWithTheSameCpuQuotaKeepsItsView`.
