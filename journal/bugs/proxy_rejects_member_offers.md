# A restarted proxy rejects the members' offers (open)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** A proxy that restarted with its file from before a move stayed down, and logged `connection_rejected` for each offer.
- **Cause:** `MembershipPusher` called it with the cluster key, which a proxy cannot verify. The test passed because it restored the file too early,
  and a discovery read that.
- **Failed fix:** c7f48c32 sent the offers under the proxy key. The next independent tester (a model) lost an acknowledged write with it, in 2 of 2 runs. After a
  takeover, a proxy restarted with a file that listed only the standby, which missed its first discovery. The cut-off old voters offered their list, and
  the proxy adopted it within 35 ms, read a stale balance and acknowledged a credit in the replaced log.
- **Why it is undone:** An offer names no log, and a new proxy knows none. Deleting the old voters from a proxy's file must fence them, and the
  old bug is only an outage, which the new tables end.
- **Not tried:** Taking an offer only if each table of the proxy's file is a voter or a removed member of the offered list.
- **Test:** `test_members_find_a_proxy_whose_file_lists_no_running_member` is an expected failure.
