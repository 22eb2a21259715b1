# Heartbeats of replaced machines stopped the survivors

- **Found by:** A tester model, on a204583.
- **Symptom:** After `accept-loss`, both surviving replicas stopped as `diverged`.
- **Cause:** An echo of any age counted as an answer, and an old process's heartbeat replaced its successor's.
- **Fix:** A process that does not receive cannot displace one that does. Only peers with a recent echo count toward
  another log, and an established log never yields to one that it replaced.
- **Cost:** Peers notice a quick restart one round trip later.
- **Test:** `LossScenario.HeartbeatsOfReplacedMachinesStopNoReplica`.
- **Tried without success:** Nothing.
