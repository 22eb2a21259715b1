# A test counted a failover's downloads as a reader's waste

- **Found by:** `test_three_readers_download_at_most_twice_what_they_read`, under TSan on a starved host. It measured 2.02 times the payloads, instead of the usual 1.22.
- **Cause:** A replica that misses probes for `protocol.leader_timeout_ms`, 25 ms by default, counts as failed. The proxy then moves its readers, and the next
  replica downloads the same blocks. That is intended, but the test's bound is for a cluster without failures.
- **Fix:** The test's cluster has a leader timeout of 60 s, which also keeps short stalls from changing the view during its setup. Its workload and bound are unchanged.
- **Evidence:** With each replica paused for about half of the time, six runs measured 1.56 to 1.99 before, and 1.22 to 1.29 after.
- **What remains:** The setup does not retry. It got `TIMEOUT` once when no replica answered for 5 s, at a load average of 600.
