# Several clusters on one host confined all their other threads to two cores

- **Found by:** CI. `test_silent_store_delays_only_readers_of_archived_positions` and
  `test_damaged_log_yields_every_readable_entry[True]` failed under ThreadSanitizer in the same minute, at a load average
  of 80, with unresponsive proxies. That run's logs were not kept, so the link to this cause is inferred.
- **Cause:** Every polling thread reserves a core, until two are left, and `avoid_reserved_cores` confines every other
  thread of every node to the rest. Eight clusters have over 60 such threads. The proxies suffer most: Linux divides CPU
  time among sessions, each replica has its own, and the proxies of all tests shared that of pytest.
- **Reproduction:** A script bound the names of 30 of 32 cores, and ran 78 busy loops on the other two, half of them in
  their own sessions. One run each, with ThreadSanitizer:

  | Binary | Reservations | The two tests |
  |---|---|---|
  | 0.3.0 | 30 | Both failed, in `cluster start`. A proxy logged that it waited 1,296 of 1,301 ms for a core |
  | 0.3.0 | None | Passed in 8 and 23 s |
  | Fixed | 30 | Passed in 7 and 10 s |
- **Fix:** If at most an eighth of the cores are unreserved, and an unpinned thread spends over half of an interval in a
  run queue, the process's unpinned threads may use all cores for 10 s. A polling thread that loses its core to them backs
  off and releases it. The test runner also gives each pytest process its own session.
- **Cost:** None was measured. With more unreserved cores, nothing changes.
- **Test:** `CoreReservationTest.StarvedThreadsMayUseReservedCores` and `StarvationDetectorTest`.
- **Tried without success:** Three real clusters beside compilers reserved no core, because every thread backed off. So
  the fault needs an otherwise idle host, and earlier runs at load averages of 100 to 200 could not show it.
- **Not changed:** Pooled cores count as unreserved, so a cluster with 40 local proxies keeps its placement. Applying the
  rule there affects latency at peak load, and needs measurements on an idle host.
