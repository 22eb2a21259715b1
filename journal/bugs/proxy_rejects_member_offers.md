# A restarted proxy rejected the members' offers

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** A proxy that restarted with its file from before a move stayed down, and logged `connection_rejected` for each offer.
- **Cause:** `MembershipPusher` called it with the cluster key, which a proxy cannot verify. The test passed because it restored the file too early,
  and a discovery read that.
- **Fix:** Offers to a proxy use the proxy key. An offer names no log, so a proxy ignores it until its first discovery has ended, as it does
  [a renewal](starting_proxy_follows_stale_renewal.md).
- **Test:** `test_members_find_nodes_whose_files_list_no_running_member` now gives the proxy a file of its own, and failed without the fix.
