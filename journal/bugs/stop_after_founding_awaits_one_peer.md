# A replica that stopped just after the founding waited for one particular peer

- **Found by:** CI, on a fast machine. Both cases of `test_rollback_in_place_across_a_reboot_loses_no_write` timed out.
- **Symptom:** One of three replicas stopped 25 ms after `cluster start`. After its restart it reported that it had "reached only
  replica 0", and formed no majority with replica 1, although all three had been running.
- **Cause:** The founding changes the versions in a node's fingerprint, so a peer can refuse the first heartbeat after it. For up
  to 50 ms, the peer's disk then still counted as newly formatted. The stopping replica saw exactly f complete peers, and wrote
  a shutdown record that named them.
- **Fix:** No record is written while a live peer is newly formatted.
- **Test:** `FoundingScenario.StopJustAfterTheFoundingAwaitsNoParticularPeer` fails without it. The process test is unchanged.
- **Wrong guesses:** The CI machine's file system, and the spacing of heartbeats. CPU load hid the race, since it delayed the stop.
  With real-time priority, a start and an immediate stop wrote the record in at least 4 of 25 runs.
