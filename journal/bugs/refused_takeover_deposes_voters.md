# An unfinished takeover deposed the voters

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** `accept-loss --voters` said that nothing was changed. The returning voters then became learners, and
  dropped 100 acknowledged writes.
- **Cause:** The command forced its generation before its last checks, and any node adopted a forced generation from any
  peer.
- **Fix:** The command checks first. A replica enters the generation and accepts the loss in one step, or refuses. No
  node adopts a forced generation from a peer until its log is established, and a member that has entered one without a
  plan returns to the serving log.
- **Cost:** A member that the command has not reached learns of the takeover by a discovery.
- **Test:** `LineageScenario.UnfinishedTakeoverDeposesNobody`, `ReplicaThatRefusesATakeoverChangesNothing`.
