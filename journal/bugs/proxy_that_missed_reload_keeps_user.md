# A proxy that misses a reload keeps a removed user (open)

- **Found by:** A review of operators' mistakes.
- **Symptom:** `reload` cannot reach a proxy, names it, and exits with 1. After the network has healed, a removed user
  still writes through that proxy, until the next reload or restart.
- **Cause:** Each proxy reads its users from its own file, and nothing repeats a missed reload.
- **Why it is open:** No fix was attempted.
- **Test:** `test_proxy_that_missed_a_reload_refuses_a_removed_user` expects the failure.
