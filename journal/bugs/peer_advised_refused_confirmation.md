# `status` advised a `confirm-disk` that was refused

- **Found by:** An earlier test, which was an expected failure.
- **Cause:** Heartbeats do not say that their sender waits for a peer of its last clean stop.
- **Fix:** It sends `ShutdownWait` beside them, and its peers name that wait instead. 0.4.0 drops the message.
- **Test:** `test_peer_does_not_advise_confirm_disk_while_a_shutdown_peer_is_missing`.
