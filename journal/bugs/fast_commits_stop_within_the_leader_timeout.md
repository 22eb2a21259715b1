# Fast commits stopped long before a raised leader timeout

- **Found by:** A developer model, from CI.
- **Symptom:** With the leader's messages to all followers lost, a leader timeout of 30 s and a hold of 1 s, only about
  60,000 of a million commands committed by the fast path. The rest waited for the view change.
- **Cause:** The fix of `catch_up_after_partition_overruns_wal` let the followers of a silent leader vote only within
  300 ms of their last entry. Also, the throttle of `execution_backlog_stalls_failover` ignored a raised
  `protocol.max_uncommitted_bytes`.
- **Fix:** The age limit is at least the leader timeout, and the throttle's window grows by a raised limit on
  uncommitted bytes. Default settings behave as before.
- **Cost:** With those settings raised, the two earlier fixes apply later.
- **Test:** `test_s19_view_change_rebuilds_fast_commits_from_unsynced_logs`, unchanged. It fails with the earlier code.
- **Tried without success:** The change of the throttle alone. The other change was not tried alone; at 2 MB/s the load
  would outlast the timeout.
