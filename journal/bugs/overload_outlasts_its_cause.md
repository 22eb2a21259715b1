# An overload outlasted its cause

[One admission and congestion control](../flow-control.md) has since replaced this fix, and removed its three limits.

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
  errors 12 s after the peak; the clients' backlog took that long at about 25,000 commands/s. Those are single runs, with a
  draft of the window's rule.
- **Cost:** `OVERLOADED` can come long before 90% of the request timeout, also for other clients of that proxy. If a slow
  disk or link alone exceeds the clients' timeout, a proxy commits as little as half of its earlier rate of attempts, and
  refuses the rest.
- **Limit:** Reads have no request ID, so a load without writes gives no evidence.
  `RetryStormScenario.KnownIssueRetriesOfReadsProlongAnOverload` expects that failure.
- **Limit:** Retries on connections at `proxy.max_pipelined_commands` give no evidence either. With a limit of 8 and 900
  commands/s, about 300/s were acknowledged after a peak of 1 s, and the backlog kept growing.
  `KnownIssueRetriesInFullPipelinesProlongAnOverload` expects that. Counting them would again refuse
  [pipelines with their own duplicates](pipeline_with_duplicates_refuses_itself.md), so it was not tried.
- **Limit:** Near the capacity, the backlog ends slowly. At 1,000 of about 1,200 commands/s, that of a peak of 1 s lasted
  for 11 s, and for 4 s without retries. `KnownIssueBacklogOutlastsAPeakNearTheCapacity` expects that.
- **Test:** `RetryStormScenario`. Its two tests of backlogs and short outages are guards, and passed before too.
- **Failed attempts:** An earlier simulation had no retries on open connections, and so recovered. Taking the latency at
  the smallest window for that of the disk let the proxies raise each other's limits, until the overload was back.

## At full load

One quiet machine with 32 cores, three alternating runs of 851bc79 and 57b8199, which differ by other fixes too. No run
had a violation. The first load has large commands and retries after 150 ms, and offers 99,000 commands/s on average. The
second offers 263,000/s, with a leader that is cut off and a later crash.

| Measure | First, before | First, after | Second, before | Second, after |
|---|---|---|---|---|
| Acknowledged, thousands/s | 73, 76, 85 | 99, 99, 94 | 225, 220, 237 | 253, 259, 246 |
| Median latency, ms | 326, 373, 129 | 7, 10, 17 | 3,216, 3,484, 2,962 | 1,319, 1,079, 1,729 |
| The same in the last second | 4,592, 7,031, 11,062 | 16, 3, 1,254 | 10,581, 3,692, 7,376 | 955, 418, 3,024 |
| `TIMEOUT`, thousands | 472, 517, 449 | 0, 0, 0 | 1,058, 804, 815 | 223, 201, 210 |
| `OVERLOADED`, millions | 2.4, 2.4, 1.9 | 1.1, 2.4, 3.6 | 6.2, 5.8, 5.3 | 5.4, 4.4, 6.3 |
| Longest gap between acknowledged writes, ms | 208, 161, 134 | 48, 240, 112 | 158, 119, 167 | 552, 289, 204 |

**Still open:** The second load, and one run of the first, ended with a backlog, and their rates swing widely from second
to second. I did not find out whether that is only the machine's capacity. The second load's longest gap, at the crash,
has grown; its cause was not examined.

Three more runs of each load followed the fixes for [duplicates](pipeline_with_duplicates_refuses_itself.md) and
[jitter](catch_up_limit_never_ends_with_jitter.md). None had a violation.

| Measure | First | Second |
|---|---|---|
| Acknowledged, thousands/s | 97, 96, 98 | 261, 258, 263 |
| Median latency, ms | 23, 9, 3 | 915, 181, 15 |
| The same in the last second | 401, 685, 250 | 223, 643, 3 |
| `OVERLOADED`, millions | 3.3, 3.0, 0.9 | 4.0, 2.5, 2.6 |
| Longest gap between acknowledged writes, ms | 83, 116, 49 | 311, 58, 66 |

So five of six runs still ended with a backlog. The leader limited the rate for a lagging replica in each. Without that
limit, six of six did too, so it is not the only cause; but that host was busier, and the figures are not comparable.
