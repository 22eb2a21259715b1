# The command line timed out on a link that silently drops large packets

- **Found by:** A model, as the remainder of [the nodes' bug](link_drops_large_packets_silently.md).
- **Symptom:** With packets above 1,220 bytes dropped, `cidrel status` reported the replicas as unreachable.
- **Cause:** Its TCP segments had the size of `network.datagram_bytes`, and it does not probe.
- **Fix:** Administrative calls always use the smallest packets, of 512 bytes. `backup` changes to those after its first timeout.
- **Cost:** A backup over such a link starts 15 s later. One from a silent replica waits for one more timeout.
- **Test:** `test_silent_packet_limit.py`. Its backup fails without the change to small packets.
