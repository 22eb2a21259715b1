# Former voters that were restored from snapshots served beside the real voters

- **Found by:** an independent tester (a model), with `restored_learners_serve_beside_voters`.
- **Symptom:** After a planned switch, the first region was restored from snapshots of the time when it voted, and started during a
  partition of 5 s. It renewed the log. After the reconnection both logs went on serving, with every node ready. A restarted proxy
  chose the renewal, and the same funds were spent twice.
- **Cause:** A renewal never stops a serving majority, and no rule stopped the renewal instead. A node without a log took a serving
  renewal for the successor of any predecessor. `RenewalDoesNotStopAServingMajority` even asserted that both logs go on.
- **Fix:** `is_ahead_of_renewal`: the original serves a generation after the renewal point, and has served since a discovery, so it
  will not yield. The renewal's members stop 1.5 s after they see that, and keep their disks. New proxies and empty disks choose
  the original at once.
- **The opposite case:** The voters were believed lost, the renewal is in use, and a majority of the old voters returns behind a
  partition. The evidence is the same, so the renewal stops here too, where both logs used to serve. Nothing is deleted: the operator
  stops the old voters and restarts the others.
- **Tests:** That scenario now requires the stop, and fails for all three seeds with `is_ahead_of_renewal` disabled. `NodeWithoutALogPrefersAServingLogThatIsAheadOfItsRenewal`,
  and `BUG_RENEWAL_IGNORES_ORIGINAL` in the model.
- **Gap in the fix:** [A starting proxy](starting_proxy_follows_stale_renewal.md) could still take the renewal.
- **Limit:** A proxy that has served the renewal returns to the original only after a restart. The random seeds do not reach this state.
