# Separate machines

## Hardware

Virtual machines on shared AMD EPYC hosts, in three named zones with no added delay. Their traffic
passes through a user-space tunnel on each machine, which takes 1.2 to 2 of its cores under load.
The idle UDP round trip was 2 to 3.5 ms, and a machine took in 110,000 to 160,000 packets/s at most.
The median flush took 1 to 2.5 ms. One replica's machine lost a third of its CPU time to its host.
Each figure is from one run.

## Faults in three zones

5 replicas and 6 proxies from `cidrel init`, on 4-core machines with an MTU of 1,500. `cidrel bench`
ran on its own machine at 20,000/s over 3,000 connections. A power loss drops unsynced writes; with
`memory`, `/dev/shm` was cleared as well.

| Durability | Faults, in one run | Attempts | Result |
|---|---|---|---|
| `disk` | Power loss on the leader, on the leader's zone (two replicas and two proxies), and on all five; the leader's zone cut off for 20 s; the leader's machine destroyed and replaced | 4,374,918 | No violation, also by `cidrel check`. No operator. Commits resumed about 1 s after all five were started |
| `memory` | Power loss on the leader and on its zone; that zone cut off | 2,166,685 | No violation. Longest gap 75 ms |
| `memory` | Power loss on all five | 380,061 | Every replica refused and said why. After `accept-loss` it served again; this time the best log had every acknowledged write |

## 40 proxies and 20,000 connections, at first

5 replicas on 8-core machines, `disk` durability. 20 machines of 4 cores each ran two proxies and a
generator of 1,000 connections, so latency starts next to the proxy. The leader lost power in the
middle of 22 s. The quantiles are the median generator's; the worst had up to three times as much.

| Settings | Rate | p50 | Round trip under load | Ratio | p99 | Gap |
|---|---|---|---|---|---|---|
| Defaults | 100,000/s | 14.5 ms | 3.5 ms | 4.1 | 141 ms | 202 ms |
| `ordering = "leader"`, `protocol.max_batch_rate = 30000` | 300,000/s | 14.0 ms | 3.1 ms | 4.5 | 48 ms | 100 ms |
| Defaults | 300,000/s | 100 ms, rising to 1 s | 6 to 9 ms | | | Over 9 s |

The round trip is the median to the followers. To the leader it was 6 to 7 ms in an earlier run at
300,000/s, which would give a ratio near 2. The target of 1.5 round trips plus a flush is missed
either way. The replies of the first two rows were not checked. In an earlier run like the third, one
generator's 617,324 attempts were checked against the whole log, with no violation.

| CPU cores, second row | Cidrel | Tunnel | Packets/s in, out |
|---|---|---|---|
| Leader | 1.5 | 1.2 | 62,000, 50,000 |
| Follower | 1.4 to 1.6 | 1.3 to 1.7 | 62,000, 9,000 to 16,000 |
| Proxy (two a machine, polling) | 0.85 to 0.96 | 0.4 a machine | 4,300, 15,000 a machine |

## A congestion collapse

The first runs collapsed at 100,000/s. Loopback had hidden each cause.

| Change | p50 at 100,000/s | What the counters showed before it |
|---|---|---|
| None | 250 ms in one run; almost no commits in the next | Six resends for each batch, and 120,000 packets/s into every replica |
| Followers execute ahead after 200 ms of silence instead of 2 ms | 1 s | A follower rolled back 800 entries every 18 ms |
| Only the oldest batch with a result is resent, and probes leave once a round trip (measured together) | 430 ms, at 38,000 packets/s | Any commit slower than 40 ms made every batch travel to every replica again |
| Followers keep the payloads of entries that a sync drops | 300,000/s then had 43 ms | A quarter of the batches were restamped. A follower freed each payload, and fetched it in a round trip of its own |

Wrong guess: that the batch rate alone was too high. With `max_batch_rate = 15000` the collapse was
the same, because resends made most of the packets.

## What limited the defaults then

- `auto` stayed with deadlines, though 2% of the commits were fast and 17% of the batches late.
- Two followers fell seconds behind, where they had to fetch every payload, and did not catch up. After
  the leader's loss the majority needed one of them, which took a state transfer of 21 s in the run that
  was followed.

[ordering-selection.md](ordering-selection.md), [loss-and-lag.md](loss-and-lag.md) and
[slow-leader.md](slow-leader.md) describe the fixes. The rest of this file is about spacing and latency.

## Spacing by queueing delay

All runs below are at 300,000/s, 6 to 30 s long. The same binary gave a p50 of 12.6 ms on one set of
machines and 22 ms on another, so only rows on the same machines compare, and small gains are invisible.

| Binary and settings | Batches/s | Datagrams/s into the leader | Resends/s | p50 | p99 |
|---|---|---|---|---|---|
| Old, defaults | 37,000 | 80,000 | 4,685 | 85 ms | 369 ms |
| Old, `leader`, limit 30,000 | 30,000 | 62,000 | 455 | 21 ms | 222 ms |
| Old, `leader`, limit 20,000 | 20,000 | 54,000 | 244 | 21 ms | 64 ms |
| Old, `leader`, limit 12,000 | 12,000 | 50,000 | 0 | 12.6 ms | 27 ms |
| Other machines: old, defaults | 39,000 | 78,000 | 4,051 | 51 ms | 327 ms |
| Other machines: new, defaults | 22,000 | 52,000 | 0 | 8.3 ms | 18 ms |

So the mode and the rate were worth most of the gain by themselves, and the task was to find them without
an operator. Signals considered:

| Signal | Verdict |
|---|---|
| Loss | Too late: the tunnel queues for tens of milliseconds before anything is dropped. Not built. |
| Commit latency (a fixed number of batches in flight) | It would also space batches for distance and for flushes, which spacing does not shorten. Not built. |
| Median minus minimum round trip | Chosen. It is about 0 on an idle long link, and it includes socket queues and a busy loop. |

The spacing equals that delay. A command waits half the spacing and passes three queues, so the rule
costs at most a third of the delay that it can remove. It chose 13,000 to 22,000 batches/s with a healthy
leader, and the lower bound of 8,000 with a slow one. Below that bound nothing is left to save: the
payloads alone fill 43,000 datagrams/s. We did not tune the factor, for the noise.

## The latency target is missed

The target is 1.5 round trips plus a flush: 6.3 ms at the loaded round trip of 3.75 ms, or 4.0 ms at the
idle one of 2.25 ms. The run with these round trips had 8.3 ms, of which 1.0 ms is half the spacing, 4.7
ms pass until the leader's result, and 2.6 ms more until the commit (medians from coarse buckets).

Leader ordering takes three hops, which is the whole 1.5 round trips, plus 1.3 flushes, plus half the
spacing: 7.5 ms. The measured figure is 10% above that. Only the fast path could be below it, and it needs
jitter well under one hop; here the 90th percentile of a round trip is 1.6 to 2 times its median. Forced
deadlines had 26% fast commits and a p50 of 11.9 ms, against 8.8 ms with `leader`.

| Tried | Result |
|---|---|
| Syncs every eighth of the spacing, up to 500 us, instead of every 120 us | 11.0 against 11.8 ms, within the noise. The leader sent 2.1 datagrams a batch instead of 2.3. Kept. |
| `durability = "memory"` | 8.9 ms, against 10.0 to 13.1 ms with `disk` in the adjacent runs |
| 4 flushes in flight | 10.0 ms in the same series; not separable from the noise |
| `network.polling = "off"` | 8.5 ms, against 7.8 to 8.5 ms. A proxy takes 0.22 cores instead of 0.92. |
| 8,900-byte datagrams | 9.2 against 11.9 ms, with 23,000 datagrams/s instead of 49,000 |
| 10,000 commands/s | 5.5 ms at a round trip of 2.5 ms: the ratio is 2.2 without any load |

The leader's profile is flat: no function has 6%. The tunnel's two processes take 0.5 to 0.8 of a core
each, and the ordering thread 84% of one at 30,000 batches/s.

## Repeated on commit af4d2ff

[past-measurements.md](past-measurements.md#separate-machines) has the tables, and
[independent-check.md](independent-check.md#the-check-of-commit-af4d2ff) the checked runs. The machines were
other ones than before, so only large differences mean anything.

| At 300,000/s | Before | Now |
|---|---|---|
| p50, in runs of 30 s | 8.3 to 9.3 ms (three) | 8.2 to 11.3 ms (six) |
| The target: 1.5 loaded round trips and a flush | 6.3 ms | 5.0 to 7.4 ms; missed by a factor of 1.3 to 1.7 |
| The leader loses power | 63, 96, 134 ms | 75, 92, 125 ms |
| Two followers paused for 3 s, the leader killed 1 s later | 2.5 s (once) | 0.47, 0.69, 0.70, 0.86, 1.08, 1.10, 1.29 s |
| A replacement's transfer | 67 MB/s, then 37 MB/s for the history; unfinished after 37 s of load | 84 and 122 MB/s; both finished under load |

One more run with paused followers took 2.5 s, and looked like the old fault. The script had killed two
leaders: each machine asked at its own instant whether it led, and the second asked 68 ms after the first.

The transfer is no longer the only limit of a replacement. The slower one adopted its checkpoint 6.6 million
entries behind, because its last round had taken 25 s, and then gained only about 70,000 entries a second.
The faster one was 2.1 million behind, was ready after 9 s, and stayed over a million behind for another 16 s.
A replica that is ready can therefore still delay a failover by seconds.

## View changes at the start

[failure-detection.md](failure-detection.md) has the cause, which we found later. These were the observations and guesses.

On an earlier build, in two fault-free runs and in both runs with a leader limited to 400 disk operations/s
and 400 Mbit/s, the leader fell silent about 1.2 s into the load and lost its view.

On af4d2ff that happened in 6 of 31 starts of a new cluster, always within the first 1.5 s of the load. In
the three whose logs we read for it, the leader joined the new view 60 to 130 ms after it had begun, so it had
probably been silent for that long. Four of the six were at index 18,000 to 22,000, about the time of the first
checkpoint. No later view change in these runs lacked a fault or a logged handover.

We then sampled the ordering thread's kernel stack every 2 ms during the first seconds of 14 of those starts,
and none had a view change. In the last three, which also sampled the socket's queue, the longest time in which it
only grew was 49 ms, on a follower, of which 14 ms were spent waiting for a core. So the cause was unknown. First
touches of memory that the host has not backed yet would fit, but we have no evidence for them.

On b92fb47, with other machines, it happened in 1 of 5 starts, and once more while the audit read the log. Three
sampled starts had no such view change, but the socket's queue grew for 40 to 57 ms nine times. The ordering thread was
runnable each time, and waited for a core for 40 to 55% of it. All seven affected starts came seconds after the deletion
of the previous run's data, over a gigabyte on each replica; more such starts than that were unaffected.
