# A replica that alone had accepted a takeover stopped

- **Found by:** the author of the takeover (a model), as an expected failure.
- **Symptom:** `accept-loss --voters` was interrupted, and the old voters served again. The first replica stopped as `diverged` after 10 s.
- **Cause:** No rule let a disk with entries return to an earlier epoch.
- **Fix:** If no majority has joined its log and that has no entry of its own, it discards its state, and follows the serving log as an empty disk does.
- **Cost:** It copies the state again.
- **Test:** `ReplicaThatAloneAcceptedATakeoverReturnsToTheServingLog`.
