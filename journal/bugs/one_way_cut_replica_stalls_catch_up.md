# A replica that dropped calls stalled the catch-up of another

- **Found by:** A tester model.
- **Symptom:** With inbound traffic to one of three replicas dropped, the other two committed nothing for 30 s while one
  fetched 256 MiB.
- **Cause:** `LogStream` asked every peer whose heartbeats arrived, and remembered a failure for one page only. Each
  such call waited for its timeout of 4 s. Injected faults and the simulator failed these calls early, which hid the
  wait.
- **Fix:** A peer with an overdue, overtaken or timed-out read is asked last until one of its reads succeeds, and the
  page goes to another holder meanwhile. No peer is excluded. If only timeouts remain, a state transfer is requested
  after two rounds instead of ten. `cidrel fault` and the simulator now let a call across a cut link wait for the whole
  timeout. The script's outage was 1.4 s on a loaded host.
- **Tests:** `LogStreamScenario.SourcesThatDropOnlyCallsDoNotDelayTheLastPages`, and
  `SourceThatDropsCallsDoesNotDelayTheStream`, which also passes with only the rule for overtaken reads.
- **Failed attempt:** Charging 4 s for every dropped call failed 4 of 100 seeds. A simulated task runs at one instant,
  so its later calls never saw the cut end. A task now waits for one timeout.
