# A rebuilt replica did not catch up under load

- **Found by:** An independent check, and again [at full load](execution_backlog_stalls_failover.md).
- **Symptom:** A rebuilt replica stayed 67,000 to 90,000 entries behind in execution until the load ended.
- **Cause:** The leader slowed down only if no follower kept up. That load also [exceeded the
  capacity](overload_outlasts_its_cause.md), so an equally fast replica had no time to spare.
- **Fix:** Heartbeats count the bytes of a replica's current step: transfer, log stream or execution. While fewer than
  f + 2 replicas are current, and one has lagged but advanced for 4 s, `CatchUpThrottle` lets the log grow at 3/4 of that
  one's rate, until it is within half a second. One rule thus covers [slow transfers](transfer_slower_than_log_growth.md).
- **Cost:** A slow follower of three, or the faster of two slow ones of five, limits the throughput, down to 3 MB/s by
  default. It was tested only in the simulator.
- **What remains, by choice:** The leader does not wait for one slow replica of five, as in the symptom, nor for one
  below 4 MB/s. Clients would lose more than the cluster gains. `KnownIssueSpareReplicaLagsUntilTheLoadEnds` and
  `KnownIssueVerySlowReplicaLagsUntilTheLoadEnds` expect that failure.
- **Test:** `CatchUpThrottleScenario`. It replaces two expected failures, whose loads ended before the 4 s. The simulator
  charges no time for execution, so slow reads of the backlog take its place. Both tests of a catch-up fail without the
  limit. They also bound its duration, and the rate that clients keep meanwhile.
- **Failed attempt:** With a bound in bytes alone, a replica that had caught up still seemed to lag. Its rate was then
  that of the log, and each limit led to a lower one.
- **Later:** Release 0.4.0 removed that limit; see [catch-up.md](../catch-up.md#the-throttles).
