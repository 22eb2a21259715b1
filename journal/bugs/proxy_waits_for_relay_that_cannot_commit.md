# A proxy waited for a zone relay that could not commit

- **Found by:** `test_s19_view_change_rebuilds_fast_commits_from_unsynced_logs`, in 2 of 18 runs. The test then avoided relays.
- **Symptom:** With the leader's links to the followers cut, and a long `protocol.leader_timeout_ms`, small batches stalled while
  large ones committed on the fast path.
- **Cause:** A new relay counted as usable for a whole leader timeout, and the leader's own relay always did.
- **Fix:** A relay needs a quorum of its own after at most 300 ms, and a leader without a majority turns relays off.
- **Test:** `ZoneRelayBypassScenario.FastCommitsContinueWhileTheLeaderReachesNoFollower`.
