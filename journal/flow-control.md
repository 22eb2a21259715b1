# One admission and congestion control

## Problem

A proxy had three limiters, each added for one incident: a window halved by loss, a window reset by clients' timeouts, and
a bound on the queueing delay that began after a second of redundant commits. They reacted seconds late, and to each other.

- Forty windows of 1 MiB hold 0.7 s of the peak's log, and commands could queue for 4.5 s more. Clients retry after 150 ms.
- The evidence of retries came from write replies. Reads, full pipelines and loads near the capacity gave none
  ([the three limits](bugs/overload_outlasts_its_cause.md)).
- A loss never reduced the window below 128 KiB, and resends ignored it. So a pause of 2 s congested a link that had been
  57% used until the load ended.

## Design

Every limit is a multiple of one target delay, 20 ms, and no rule needs evidence of what the clients do.

| Mechanism | Signal | Effect |
|---|---|---|
| Spacing | Queueing on the path, and the age of the awaited commit | Fewer and larger batches |
| Window | The least commit latency in 100 ms, and loss | The backlog waits in the proxy, where it can be refused |
| Refusal | A late backlog that has not shrunk during 400 ms of commits | Commands that have waited for 20 ms get `OVERLOADED` |
| Coalescing | An equal write has been in flight for 60 ms | The retry shares its commit |

| Option | Verdict |
|---|---|
| The leader grants credits | Not built. The leader sees neither a proxy's link nor a relay's queue, and each proxy already measures all of them in its commit latency |
| Refusal after a fixed delay, always | Not built. Each failover would refuse a backlog that drains in a few hundred ms |
| Refusal by standing delay, once the backlog does not shrink | Chosen |

## Each change by itself

Simulated, unless a script is named. Those are single runs on a busy machine.

| Change | Before | After |
|---|---|---|
| Refusal and window: backlog some seconds after a peak, in three `RetryStormScenario` tests | 851 to 4,391 commands | 6 to 55 |
| A window for resends, down to one datagram: a pause of 2 s on a link that is 57% used | 50 to 65% of the commands fail until the load ends | 9% of all fail; the median is then 0.8 ms |
| Newest TLS handshake first: commands/s after a pause, of 7,532 before it | Near 0 | 7,339 |

The controls of the first row now retry after an error, so the two columns differ by that too.

`StarvedReplicasGetNoDuplicatesAndRecoverWithTheirProcessors` counts the replies in the 750 ms after a starvation, and
expects over 3,000. It failed for one seed in 12. The first guess was that the reported losses were false. They fit an
overflow of the starved leader's socket instead, which holds 1,000 messages: with commits of 300 ms, each proxy still sent a
small batch every 1 to 2 ms. So the spacing now follows the age of the oldest batch after the newest committed one. That
needs no round trip, and replaced the rule that counted the batches in flight. Sixty seeds each:

| Variant | Four lowest counts | Median |
|---|---|---|
| Neither change | 2,867, 3,142, 3,400, 3,459 | 4,377 |
| The window doubles in a round trip without loss or queues | 1,892, 2,692, 2,710, 2,711 | 4,381 |
| Spacing by age | 2,838, 3,095, 3,316, 3,482 | 4,584 |
| Both | 3,290, 3,296, 3,414, 3,483 | 4,454 |

## Receive livelock

On real processes, the design above still let an overload sustain itself. Three replicas and four proxies shared three busy
cores, and got 300,000 commands/s for 2 s and then 40,000/s, from clients that retry after 150 ms. One pass over a proxy's
sockets then took 60 to 100 ms and read megabytes.

- Each pass submitted one batch of 128 KiB, although the window was open, and the next pass refused the remainder.
- The pass itself counted as commit latency, which reduced the window to 4 KiB, and as queueing delay. One proxy then took
  27 commands in 290 ms, and refused 11,693.

A poll now fills the window, and a pause of the proxy's own thread counts for at most 10 ms in both delays. The two were not
measured apart. The runs' averages were 34,000 and 75,000 acknowledged commands/s before, and 59,000, 75,000 and 77,000
after, of 77,000 offered. Their slowest seconds rose from 6,000 to 33,000. Other load on the cores varied.

## Latency that is no queue

A host that lacks cores delays commits by tens of milliseconds at any load. At a load average of 200 on 32 cores, the
proxies refused half of a load that left its links half idle. `FluctuatingLatencyBelowTheCapacityIsNoOverload` imitates that
with a delay that changes between 10 and 90 ms. Errors for 12,000 commands, eight seeds:

| Variant | Without a spike | After 115 ms for 400 ms |
|---|---|---|
| Any standing latency over 30 ms reduces the window | 1,565 to 9,887 | Not run |
| The first reduction takes 100 ms, and later ones 30 ms | 0 | 158 to 4,440 |
| The same, and the cluster's rate is compared with that before the first reduction | Not run | The same counts, so it was dropped |

A queue of up to 100 ms can therefore stand in the replicas, which is below the clients' 150 ms. After a spike, a proxy can
take 1.5 s to find that its reductions are useless: one that has found it raises the cluster's rate, which the others take
for the cause of their latency.

## Long paths

An independent check found that jitter on a long path collapsed the window. Reordering is reported as loss, smaller batches
are reordered more, and each overtaken segment of a pipeline costs another round trip. The window now has a minimum of 4 KB
for each millisecond by which the least round trip exceeds 25 ms. Below that, a switch's full queue could pass for
distance. Seconds for a pipeline of 300 writes after 5 s of them, one run each:

| Delay, jitter and loss of every link | The three limiters | Without the minimum | With it |
|---|---|---|---|
| 30 ms, 20 ms, 0% | 0.23 | 2.22 | 0.20 |
| 30 ms, 2 ms, 5% | 0.37 | 1.68 | 0.20 |
| 150 ms, 20 ms, 0% | 0.53 | 1.10 | 0.59 |
| 1 ms, 0.2 ms, 20% (median) | 0.055 | 0.21 | 0.21 |

The last row is a cost of the design: such a loss cannot be told from a congested link, so the window falls to one datagram.

## Refusing only an overload

Testers got light loads refused by delay, jitter, loss and slow flushes, and a single import by its own pace. Two things
were wrong: the controller reduced its window for causes that no window affects, and it refused every late backlog, also
one that the clients themselves bound.

"No rule needs evidence of what the clients do" did not hold. One importer and one multiplexed connection of a retry storm
have the same queue. They differ only in the retries, or in their number. So an overload now also needs one of these:

- Over an eighth of the writes repeat a write that has committed since the backlog began. Unlike the earlier limiter's
  evidence, that includes retries in full pipelines, and excludes an import that is run again.
- Sixteen connections lengthen late pipelines, and backpressure has not paused them. That covers reads.
- Ever more connections wait, or clients close theirs during late commands. The first version
  [lacked these](bugs/pooled_overload_is_never_refused.md).

Refusals hide all of them, so they stop after 2 s without any, and one late sample with them restores the overload.

Fifty simulated runs of 12 s combined ten faults with five loads: 3 and 30 multiplexed connections, with small and 1 KB
writes, 200 request-reply connections, and four bulk clients. The changes accumulate:

| Change | Runs with an error | Errors |
|---|---|---|
| None | 23 | 86,891 |
| The evidence; no overload during a reduction | 11 | 24,728 |
| A reordering window; a first loss without a queue counts half a datagram; a stall never lowers the target; a reduction ends after 1.5 s; the window doubles unless saturated | 4 | 369 |
| Reply bytes count; paused pipelines restart their timeouts; a large batch may be lost twice | 1 | 658 |
| A first loss with a queue counts two datagrams | 0 | 0 |

- "No overload during a reduction" let the storm of `RetriesOfReadsDoNotProlongAnOverload` last: with flushes of 40 ms, one
  reduction followed another. A reduction that has halved the latency now proves a queue.
- Counting reply bytes let one result that never arrived fill the window. After five losses, another batch may pass it.
- Not shed: a storm of reads alone, on fewer than 16 connections of a proxy or in full pipelines. Backpressure bounds it.
- Refused although they would obey: 16 or more imports at one proxy that exceed the capacity for 400 ms before they are paused.

## On real processes

Single runs on one machine whose 32 cores had a load average of 60 to 130, so they show recovery and not speed.

| Load | Result |
|---|---|
| `overload` | 268,000 commands/s committed at twice a measured capacity of 242,000. The generator fell behind, so the run is invalid, and the median did not return to its earlier value |
| A stranded leader and two failovers, at 30% of the peak | The median of new commands was 45 ms in the first whole second after the partition, and 11 to 29 ms before it |
| Large commands, early retries and four faults, at 25% of their rate | Median 4.3 ms, p99 28 ms, no error |
| A leader whose link carries 70% of the load | 2 to 4.5% of the commands fail. At a load average of 200, before the rule for fluctuating latency, 31% did |
| 300 idle proxies | 2.6% of a core in each replica, and 0.1% in each proxy |

A noisy backlog often shrinks between two samples, so a proxy of the first run took 3 s instead of 400 ms to begin refusing.
The least backlog of a sample may be a better signal. It was not tried.

## Failures

- Raising the target delay after one ineffective reduction let the proxies raise each other's targets, from 20 to 120 ms.
  It now also needs a fall of the cluster's write rate, or eight reductions.
- Subtracting every lost batch of one flight collapsed the window to 1 KiB. A round trip now at most halves it, and a resent
  batch gives no latency sample.
- A single deep pipeline was refused while a reduced window waited for its own batches. A connection's wait for its turn
  now counts only while it has nothing in flight.
- Without a quorum, only the last command of a burst got `OVERLOADED`, and the unsent ones before it got `TIMEOUT`.

### What these fixes cost

The acceptance driver's two workloads, alternating release 0.4.0 with 39df01f7, which has the new evidence of an overload and the paced resends but
none of the later repairs. The host had 32 cores and other tenants, and the generator was late in most runs, so only large differences mean anything.
No run had a violation. One run of 0.4.0 ended without a report.

| Workload | Build | Median, ms | `OVERLOADED`, millions | `TIMEOUT` | Longest gap, ms |
|---|---|---|---|---|---|
| `stranded-leader` | 0.4.0 | 14.5, 14.1, 20.8 | 2.3, 2.1, 2.5 | 183,351, 195,157, 100,987 | 167, 66, 116 |
| | 39df01f7 | 25.6, 27.1, 7.1 | 3.7, 2.6, 2.1 | 110,144, 187,188, 151,320 | 47, 48, 68 |
| `large-commands-and-retries` | 0.4.0 | 67.4, 39.1 | 5.5, 3.5 | 109, 0 | 82, 103 |
| | 39df01f7 | 20.9, 7.5, 9.2 | 4.0, 2.7, 3.5 | 11,992, 0, 804 | 155, 186, 72 |

Neither build reached the medians of a quiet host, 4 to 10 ms and 3 to 5 ms, in most runs. With large commands, both were still overloaded at the end of most runs.
