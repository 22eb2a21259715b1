# Jitter to one follower limited the commit rate without end

- **Found by:** A tester model, as a regression of [the limit for a lagging replica](rebuilt_replica_never_catches_up.md).
- **Symptom:** With 3 replicas, 20 MB/s and 150 ms of jitter to one follower, the rate swung between 5 and 20 MB/s for the
  37 s of the run, and that follower was never ready. A constant 150 ms kept the full rate. No answer was wrong.
- **Cause:** In-order progress follows the slowest packets, so the follower lagged by about a second at any rate. Its rate
  was then that of the log, and each limit led to a lower one. With `cidrel fault network all FOLLOWER --jitter-us 150000`,
  the rate fell from 20 to 3.8 MB/s in 22 s, and the cycle began again.
- **Fix:** A limit must help. The leader abandons it once the lag has outlasted twice the time that it should take, and at
  least 4 s, or once a replica within 2 s of the log has lost half of its rate. That replica then causes no limit for
  30 s, which doubles up to 16 minutes. The log has `catch_up_limit_started`, `catch_up_limit_abandoned` and
  `catch_up_limit_ended`.
- **Cost:** Each attempt still lowers the rate for several seconds, and a new leader starts again. A replica whose next
  step is much slower than its first may wait one backoff for its limit.
- **Limit:** The lag of an empty replica is the whole log, so a transfer that advances keeps its limit for long.
- **Test:** `CatchUpThrottleScenario.LimitThatDoesNotShortenTheLagIsAbandoned`, which gets a quarter of the rate without
  the fix. It delays only the syncs.
- **Failed attempt:** An earlier scenario had delays of 0 to 150 ms, and kept the full rate. The real fault is exponential
  with a mean of 150 ms.
