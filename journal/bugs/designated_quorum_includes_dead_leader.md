# A new designated quorum included the dead leader

- **Found by:** A model's benchmark, in which 17 of 24 failovers with `protocol.fast_quorum = "designated"` took two
  views.
- **Cause:** The former leader counted as alive for 300 ms, which is longer than a failover.
- **Fix:** A peer whose newest heartbeat says that it leads has not joined the new view, and is chosen last.
- **Test:** `PartialFailureScenario.DesignatedQuorumOfANewViewExcludesTheDeadLeader`.
