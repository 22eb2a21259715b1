# A link that silently drops large packets goes undetected (open)

- **Found by:** A tester model, in the documented limits.
- **Symptom:** With UDP packets above 1,200 bytes dropped, small commands commit, and one of 5,000 bytes gets `TIMEOUT`.
  It commits with `network.datagram_bytes = 1100`.
- **Cause:** Datagrams shrink only to an MTU that the kernel knows. Nodes do not probe the path.
- **Why it is open:** No fix was attempted.
- **Test:** `test_large_command_commits_over_a_link_that_silently_drops_large_packets` expects the failure.
