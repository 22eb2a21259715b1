# A relaying proxy answered `TIMEOUT` instead of `TRIMMED`

- **Found by:** A tester model, on a204583.
- **Symptom:** Cut off from the leader alone, the proxy never told a consumer that its position was trimmed.
- **Cause:** `TRIMMED` needs a denial from every live replica, and relayed replies keep the leader live although no call
  reaches it.
- **Fix:** A replica whose call is overdue or has failed, and that answers no probe, need not deny, provided that a
  majority does.
- **Cost:** An entry that only such a replica still has counts as trimmed, as it does when that replica is down.
- **Test:** `LogReadTest.IsTrimmedAtAProxyThatRelays`. It fails with the earlier code.
- **Tried without success:** Leaving out every replica that misses probes was rejected on paper: a stall of 15 ms would
  then give a false `TRIMMED`.
