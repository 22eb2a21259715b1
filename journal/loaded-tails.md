# Why the new commit path had worse tails than the old one

## Problem

After [the redesign](commit-path.md), `customer` had a better median than 0.1.0 and a worse p90. The p99 of `peak` with `disk` had
doubled, and the active quorum showed no gain.

## Method

Hosts differ by a factor of two, and one host drifts within a minute. So an experimental build drew each setting anew for every 200 to
800 ms, the same on all nodes, and one run compared them. Figures written as a/b are the medians of the p50 and of the p99 of each 10 ms, in
us. Each is from one run. Two cheap counts found more than any latency did: each thread's time in the run queue, and each replica's flushes
and sends a second.

## Four causes

| Evidence | Cause | Change | By itself |
|---|---|---|---|
| `client-io` threads ran on 1.3 cores and waited for 5 to 9 | A burst of 16 replies went to a thread on the crowded shared cores | Threads only under a lasting backlog of reads | `peak`, `disk`: 931/1,999 to 925/1,613. But `customer`, `disk`, whose proxies had too few cores: 2,194/4,480 to 2,463/6,658 |
| All five replicas flushed equally often | A busy proxy's batches passed 1 KiB, went to all replicas, and cost it ten packets, so they grew further | Forward up to 8 KiB, unless the queueing delay is 1 ms | `customer`, `disk`: 3,111/7,243 to 2,304/6,554. `peak`, `memory`: 293/948 to 295/679 |
| At `peak` on a contended host, 70% of the groups went to all followers as if after a loss | Members changed 200 to 330 times a second. Each time, a direct sync overtook the supplier's, the follower asked for keys, and all became active for 10 ms | Average 64 samples, resend what the supplier was given, and ignore passive followers' requests | Under 1% of the groups, and 0 to 12 changes a second. No gain in latency; see below |
| Saturated proxies spaced their batches by almost nothing | The queueing delay omits the client sockets, and 100 us of it was ignored | Ignore 35 us, and triple the first 150 us | A plain factor of 3: `proxies`, `disk`, 3,028/6,211 to 2,687/5,283; `memory`, 719/1,818 to 694/1,471; `late-batches`, 726 to 611 |

Without those threads, background work fits five cores instead of six: 2,191/5,019 to 1,951/3,490 with `disk`, and 935/2,985 to 897/1,559
with `memory`. Four gained nothing more. `hot-proxy` fell from 37 to 56 ms to 1.2 to 2.1 ms; we did not find out which change did that.

A proxy now takes a forwarded batch for lost as soon as the leader's other answers show it. On a contended host, `lossy` with `disk` went from
5,557/13,487 to 4,276/9,199, and with `memory` did not change. It does not apply when a follower is the responder.

## Each mechanism of the redesign by itself

| Mechanism | Profile | Off | On |
|---|---|---|---|
| I/O threads | `batch-rate` | 229,000 batches/s, saturated | 299,000/s, p50 274 |
| Pipelined connections | `shared-connections` | 854/1,462 | 705/1,118 |
| Active quorum | `customer`, `memory` | 1,012/1,644 | 994/1,636 |
| | `customer`, `disk` | 2,047/4,118 | 2,020/4,285 |
| | `peak`, `disk` | 1,031/1,753 | 1,041/1,776 |
| Suppliers | `customer`, `memory` | 993/1,622 | 1,017/1,661 |

So the active quorum saves resources and no time. A passive follower sends 7,000 packets a second instead of 44,000, and flushes 1,200 to
1,500 times instead of 3,300. Suppliers cost 2%, and stay because they save a third of the payload bytes that the leader sends to other zones.

The commit rules, on `zones`, in single runs of 2 to 3 s. Each cell has the p50 at 20,000 and at 300,000 commands/s. Slow followers send
everything 400 us late; their disks were not slowed. At the higher rate, the runs with slow followers and the healthy ones with `disk` lost up to
0.85 cores, and all with `disk` were still filling log segments.

| Durability | Two followers | `auto` (mostly forwarding) | Super-quorum | Designated |
|---|---|---|---|---|
| `memory` | Healthy | 520; 696 | 496; 1,024 | 496; 1,130 |
| | Slow | 582; 926 | 778; 1,393 | 496; 1,360 |
| | Down | 549; 696 | 729; 1,294 | 496; 1,008 |
| `disk` | Healthy | 991; 2,720 | 942; 3,178 | 942; 3,768 |
| | Slow | 1,098; 3,113 | 1,196; 3,375 | 1,196; 2,392 |
| | Down | 975; 1,458 | 1,130; 1,851 | 778; 1,524 |

The designated quorum wins at light load with impaired followers, and mostly loses at the first user's load. It stays an option.

## Separate machines

Three alternating rounds had a p50 of 3.4 to 3.8 ms for the floor, 7.9 to 9.8 ms for 0.1.0, and 9.6 to 13 ms for the new path. On other
machines, three generators had 4.0 to 7.3, 9.3 to 17 and 9.0 to 11.9 ms. The super-quorum took 16 ms, and the designated quorum collapsed.

We expected the leader's packet rate to be the limit. One run of 90 s drew seven settings, and none moved the p50 of 10 ms by more than 5%,
apart from a spacing outside 2.2 to 3 ms, which is what the controller picks:

| Setting | p50 at one generator, ms |
|---|---|
| Spacing of 1.5, 2.2, 3, 4 ms | 10.1, 9.7, 9.5, 10.3 |
| Syncs 250, 600, 1,200 us apart | 9.9, 9.9, 9.8 |
| Without and with the leader's own acknowledgement | 9.8, 9.9 |
| Without and with forwarding | 9.7, 9.9 |
| Acknowledgements to the leader 0.5, 2 ms apart | 9.8, 9.8 |
| A wait for a payload of 2, 8 queueing delays | 9.9, 9.7 |
| Without and with probes for overdue commits | 9.7, 9.9 |

The floor takes two crossings and no wait for a batch. Three crossings and half a spacing would be about 7 ms, so this path cannot reach 1.3
times the floor on such a network. The other 3 ms are not explained.

## What gained nothing

All were within 5% at the median, or worse:

- Syncs paced to the flushes (200 to 400 us apart), and one flush in flight.
- Sending messages before submitting a flush.
- Touching the segment's timestamps first, so that io_uring never defers the write to a worker.
- `PAUSE` instructions in polling loops, and a yield after every turn on a pooled core.
- Passive followers 0.3 or 3 ms behind instead of 1 ms.
- Probing after the 90th percentile of the commit latency instead of its median.

## A test that was marginal

`FollowerThatCommitsWaitForFillsALongLossyPath` began to take 2.57 s against its limit of 2.5. The trace showed that the last few percent of
30,000 payloads took over a second, because each round loses 36% of them. Their requests are now sent twice, and it takes 1.6 s.
