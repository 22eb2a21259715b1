# A replaced log served beside its successor

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** Two original machines returned after `accept-loss`, formed a majority, and ignored the successor for
  good. Funds were spent twice.
- **Cause:** `LineageTracker::find_majority_log` heeded an established successor only while the own log had no majority.
- **Fix:** It heeds it always. A successor that sends nothing, because it has other addresses for those members, is
  found by a discovery.
- **Cost:** The old majority's writes leave the served log.
- **Test:** `RevivedLogScenario.*`.
