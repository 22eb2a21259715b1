# One follower without TCP slowed another's catch-up

- **Found by:** A tester model.
- **Symptom:** A restarted follower fetched 239 MB in 54 s, although three healthy replicas had the log.
- **Cause and fix:** The same as in [one_way_cut_replica_stalls_catch_up](one_way_cut_replica_stalls_catch_up.md). The
  script's fetch now takes 1.2 s.
- **Test:** `LogStreamScenario.SourcesThatDropOnlyCallsDoNotDelayTheLastPages`.
