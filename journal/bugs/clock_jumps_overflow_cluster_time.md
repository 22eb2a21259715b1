# Clock jumps overflowed cluster time

- **Found by:** A tester model.
- **Symptom:** After four jumps of the leader's clock by 30 years, nothing committed, even after a restart of all nodes.
- **Cause:** Cluster time followed each forward jump and absorbed each backward one. From 2^62 ns, peers dropped every
  message with such a time, including the keys in the leader's log.
- **Fix:** On every node, `ClusterClock` follows the software clock only while that runs between half and twice as fast
  as the monotonic clock, and the monotonic clock otherwise. Injected drift stays effective. Its first value is clamped
  to the year 2079. A key may have any deadline, except in a `Restamp`, so peers can decode a log that was affected. No
  cost is known.
- **Tests:** `ClusterClockTest`, `PartialFailureScenario.RepeatedClockJumpsOfTheLeaderChangeNoView`, and repeated jumps
  among the simulator's random faults.
