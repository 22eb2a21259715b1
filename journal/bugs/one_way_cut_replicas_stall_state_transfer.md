# Replicas with blocked inbound traffic stalled a state transfer

- **Found by:** A tester model, on 6dfbf6b.
- **Symptom:** Packets to two of five replicas were dropped, and a third needed a checkpoint of 102 KB. Nothing committed
  for 21 s. With the two cut in both directions, it took 1 s.
- **Cause:** A peer counted as a source if its heartbeats arrived, even if they showed that it received none. Five calls
  timed out in sequence: one in `LogStream`, two in `compare_history_prefix` and two in `HistoryRepair`.
- **Fix:** Such a peer is no source of a transfer while another candidate is responsive. `LogStream` asks it only once the
  other holders have failed and the transfer is requested. It remains a holder, since `reachable_replicas` reflects only
  UDP.
- **Cost:** If only such a peer has the log, and its TCP works, a transfer is requested that is not needed.
- **Limit:** A peer that drops only TCP still costs these timeouts.
- **Test:** `PartialCutScenario.PeersThatReceiveNothingDoNotDelayAStateTransfer`.
