# A link that silently dropped large packets went undetected

- **Found by:** A tester model, in the documented limits.
- **Symptom:** With packets above 1,220 bytes dropped, a command of 5,000 bytes got `TIMEOUT` for as long as it was
  retried. With a limit of 1,400 bytes, which datagrams pass, `LOG.READ` did.
- **Cause:** Datagrams and TCP segments shrank only to an MTU that the kernel knew.
- **Fix:** Twice a second, a node sends each peer a probe of the full size and one of 512 bytes, which the peer echoes.
  A size fails once the smallest has returned eight times without it, and datagrams shrink to the largest that passes.
  A node's TCP segments have the same limit. The command line does not probe, and uses `network.datagram_bytes`.
- **Cost:** About 7 KB/s in each direction between two nodes. One such link shrinks a node's datagrams to all peers.
  TCP uses jumbo frames only if `network.datagram_bytes` does. On a loaded host's loopback, plain TCP with such segments
  took about twice the CPU time, in two runs of a script.
- **Test:** `test_silent_packet_limit.py`, whose three cases fail with the earlier code, and `PathProberTest`.
- **Tried without success:** Nothing.
