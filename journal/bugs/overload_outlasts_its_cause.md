# An overload outlasted its cause

- **Found by:** Benchmarks under CPU contention, and again [at full load](execution_backlog_stalls_failover.md).
- **Symptom:** After a peak, the cluster acknowledged no more than the offered rate, with a latency of seconds, and kept
  answering `OVERLOADED` and `TIMEOUT`.
- **Cause:** Clients that retry after 150 ms without closing their connections. Flow control saw only closed connections
  and its own timeout of 5 s, so a queue of 3 s looked healthy. Every command then committed up to four times, and those
  attempts kept the queue full. Three replicas and four proxies on two cores committed 50,000 to 60,000 attempts/s for
  15,000 commands/s, and still had a queue of 3 s, 15 s after the peak. Also, a retry at the end of a pipeline's segment
  makes execution skip the segments in flight behind it, which then commit again.
- **Fix:** A reply's position shows that another attempt committed while this one waited. While over an eighth of the
  writes are such, a connection has one segment in flight. After a second of that, `QueueDelayLimiter` refuses commands
  that have waited for 20 ms plus one commit, and the window shrinks until commits take 20 ms. The limit then grows
  towards the clients' timeout, and ends 5 s after the last evidence. The same load had a median of 20 ms and no
  errors 12 s after the peak; the clients' backlog took that long at about 25,000 commands/s.
- **Cost:** `OVERLOADED` can come long before 90% of the request timeout, also for other clients of that proxy. If a slow
  disk or link alone exceeds the clients' timeout, a proxy commits as little as half of its earlier rate of attempts, and
  refuses the rest.
- **Limit:** Reads have no request ID, so a load without writes gives no evidence.
- **Test:** `RetryStormScenario`. Its two tests of backlogs and short outages are guards, and passed before too.
- **Failed attempts:** An earlier simulation had no retries on open connections, and so recovered. Taking the latency at
  the smallest window for that of the disk let the proxies raise each other's limits, until the overload was back.
