# A failover waited for a long execution backlog

- **Found by:** A tester model.
- **Symptom:** Under a load that saturated the disk, followers kept voting but stopped executing. The next leader was
  `ready`, and answered nothing for 16 to 38 s.
- **Causes:** A follower with a lagging log gave its checkpoints 1/32 of the disk, whatever its backlog, and execution
  stops at 8 pending checkpoints. Nothing limited the leader's lead. Elections and handovers counted only writes, or
  entries that had left memory.
- **Fix:** The followers of the committing majority get the leader's share of the disk. While a majority of followers is
  up and none has executed to within 16 MiB of the log's end, the leader appends only 2 MB/s (`ExecutionThrottle`).
  Heartbeats report unexecuted bytes, which elections, resignations and handovers compare. A leader is `ready` only if
  it has executed what was committed a second ago.
- **Cost:** Throughput is limited to that of the fastest follower's execution, and to about 16 MiB for each round trip.
  It was not compared with the previous build.
- **Measured:** On one machine with 32 cores, the script's gap was 0.05 s (one run). With a leader cut off at 300,000
  commands/s and a later crash, the longest gap between acknowledged writes was 130, 133 and 261 ms (2 to 19 s in
  release 0.2.0). With large commands, late retries and three leader faults it was 132, 295 and 388 ms (47 to 99 s). No
  run had a violation.
- **Also seen:** Both loads exceed that machine's capacity, and get millions of `OVERLOADED` and `TIMEOUT` replies.
  After the peak of the second, it committed about 35,000 to 100,000 commands/s until the end, mostly below the offered
  rate. See [the overload](overload_outlasts_its_cause.md). A replica that had been rebuilt
  [did not catch up](rebuilt_replica_never_catches_up.md) during that load.
- **Tests:** `ExecutionBacklogScenario`. Only the loads above cover the choice of the replicas that keep their share of
  the disk, and the two rules that prevent a resignation or a handover that would delay the first reply.
- **Failed attempt:** A bound of 250 ms on the followers' lag, in place of bytes, let the leader append every proxy's
  window at once. Throughput swung between 4,000 and 550,000 commands/s, and one run of six had a gap of 1.07 s.
