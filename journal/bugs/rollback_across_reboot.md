# A rollback in place across a reboot can go undetected

- **Found by:** A tester model, on a204583.
- **Symptom:** With f replicas unreachable and the other f lagging, an acknowledged write is lost.
- **Cause:** The three remaining replicas cannot tell this from a plain reboot, after which they committed. [The
  protocol](../../docs/recovery.md#a-reboot) has the argument.
- **Fix:** They now [wait](../rebooted-disks.md). Before that, three cases outside the argument were fixed: a reachable peer that answers
  after the first f, a copy without `identity.origin`, and a directory of 0.1.0 that was copied with its file times. One
  that was copied without them has [its own entry](copy_of_0_1_0_without_file_times.md).
- **Review:** The argument left out the proxies, which usually outlive the reboot and have seen the later state. Replies
  now carry the disk's mark, and periodic probes return it. A proxy without a leader probes every 50 ms, so a restart
  that waits for a missing peer hears it. `OldDiskScenario.ProxyExposesARollbackAcrossAReboot` shows that. The process
  tests of the open case now restart their proxy. Two gaps of that fix have their own entries:
  [the race](rollback_of_all_disks_outruns_proxy_mark.md) and [the unheard replica](proxy_that_saw_write_misses_rollback.md).
- **Cost:** A reply has 12 more bytes. A restart waits 100 ms longer while a peer is down. An upgrade from copied directories of 0.1.0 needs all
  replicas.
- **Test:** `OldDiskScenario.SlowerPeerExposesARollbackAcrossAReboot` and `CopyWithoutItsOriginFileIsDetected`.
  `test_old_disks.py::test_rollback_in_place_across_a_reboot_loses_no_write` was the expected failure of that case.
- **Tried without success:** Nothing.
- **Later:** Release 0.4.0 closed the remaining case with [unconfirmed disks](../rebooted-disks.md).
