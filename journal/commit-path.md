# The commit path under load

## Problem

With 40 proxies in three zones, 0.1.0 took 1,290 us with `memory` against a limit of 470. A batch cost
ten packets (five copies, five answers) and up to five wake-ups of its proxy, and a log entry on every
replica. A constant therefore held each proxy to one batch a millisecond.

## Options, on paper

Replicas are placed 2, 2 and 1, and the leader has a neighbor. D is the one-way delay between zones, and
d the one inside a zone. A packet costs 7 us of CPU in all, and an unspaced batch is about one command.

| Option | Latency, plus one flush | Packets a batch | Cores for 300,000 batches/s |
|---|---|---|---|
| Deadline, super-quorum | 2D + margin | 10 | 21 |
| Deadline, designated quorum, copies to its members only | 2D + margin | 6 | 12.6 |
| Leader order, one fixed active quorum | 3D from one zone | 6 | 12.6 |
| Forwarding, followers answer the proxy | 2D + d | 4 | 8.4 |
| Forwarding, the leader answers (0.1.0, on one host only) | 4D from two zones | 2 | 4.2 |
| **Forwarding, a replica near the proxy answers** | 2D + 2d | 2 | 4.2 |

Three observations led to the last row.

1. Under leader order a follower waits for the sync anyway. So a payload that travels with the sync
   costs no time, and the syncs of all proxies share packets.
2. 0.1.0's forwarding was useless across zones only because the answer returned through the leader. A
   follower in the proxy's zone has a majority (the leader, its neighbor, itself) after one crossing.
   Acknowledgements between replicas are cumulative, so they cost nothing for each batch. The responder
   needs only indexes, not its own log, so it works with a stalled disk too.
3. No single active quorum suits three zones under leader order. Each responder needs its own, so four
   of five replicas are active, and all five if the leader is alone in its zone.

Spacing also protected everything behind the sockets: an entry costs about 70 bytes of log, 320 of
memory, and 1 us more of execution, on five replicas. So the leader joins the batches of one sync
interval into one entry, a batch group. Only the leader then sees 300,000 of anything a second.

Merging the members into one ordinary batch would have been simpler, and is wrong: each has its own known
position, and two copies of a batch must judge a request ID alike. Collisions (the reason for a deferral)
are judged with the group's highest threshold, because two members may hold the same ID and the index
keeps one verdict for each.

## The designated quorum

The model and the simulator came first. Spin finds a lost commit within 41 states if a view accepts both
kinds of fast quorum, and within 5,283 with the threshold rebuild.

The simulator found what the model cannot: 8 of the first 300 seeds lost a commit in view 0. Founders
follow that view without installing it, so they never stored its members, and rebuilt it by the
super-quorum's rule. A view that starts from the leader's own log now always has the super-quorum, and its
leader starts another view to designate.

## Spacing

Each proxy spaces by its own queueing delay to the leader, so the loop through the leader, its
constant, and the rule for lagging followers are gone. The estimate is deliberately slow (16 samples, 8 ms
apart, each capped): a queue integrates the excess rate, and a fast controller would alternate between no
spacing and milliseconds of it.

## First measurements, before the packet path changed

One 32-vCPU machine on a slow host, single runs of 5 s, p50 in us.

| | `customer`, `memory` | `customer`, `disk` |
|---|---|---|
| 0.1.0 | 1,688 | 3,178 |
| Leader order to all replicas, measured spacing | 1,655 | |
| Deadline, super-quorum, measured spacing | 1,851 (88% fast) | |
| Deadline, designated quorum, measured spacing | 32,244 (85% fast; the generator fell behind) | 4,030 (84% fast) |
| Forwarding, no spacing | 2,458 | 6,357 |
| Forwarding, fixed spacing of 200 us | 1,720 | |
| Forwarding, fixed spacing of 400 us | 1,327 | |
| Forwarding, measured spacing | 1,360 | 2,785 |

Wrong guess: that two packets a batch would make spacing unnecessary on this machine. The 40 proxies had
10 cores, and needed 33 us for each command, most of it for the client's TCP socket.

## Separate machines

15 machines of 8 cores, whose traffic passes through a tunnel in user space with an MTU of 1,500 and an
idle round trip of 2 ms. Five are replicas, and ten run four proxies and a generator each. `disk`,
300,000/s, single runs of 6 s, the median of three generators' p50. The machines differ, and drift.

| | p50 |
|---|---|
| Quorum floor, bursts of 16 and of 6 commands | 4.0 and 4.7 ms |
| Quorum floor, single commands (they saturate the tunnel) | 8.3 and 15.9 ms |
| 0.1.0 | 10.6, 10.1 ms |
| Forwarding up to 2,048 bytes | 13.8 ms |
| Forwarding up to 1,024 bytes (chosen), and up to 700 | 10.1 and 10.6 ms |
| No forwarding | 11.7 ms |
| No forwarding, fixed spacing of 2,500, 1,500, 800 and 400 us | 10.1, 10.6, 23.3 and 63.4 ms |
| Forwarding, fixed spacing of 400 us | 43.5 ms |
| Deadline, designated quorum, spacing of 1,500 us | 18.1 ms |
| Deadline, super-quorum, spacing of 1,500 us | 25.4 ms |

Here bytes are scarce, not only packets: the tunnel cannot carry four copies of the load from the leader.
So a batch that nearly fills a datagram is not forwarded. The measured spacing, 2 to 3 ms, makes nearly
all batches that large, and is as good as the best fixed one.

## The commit rules, after the packet path changed

`customer`, single runs of 5 s, p50 and p99 in us. The `disk` runs had a noisier host.

| | `memory` | `disk` |
|---|---|---|
| Forwarding (default) | 909, 1,917 | 2,326, 262,144 |
| Deadline, super-quorum | 2,392, 20,185 (94% fast) | 10,092, 612,368 (the generator fell behind) |
| Deadline, designated quorum | 2,392, 532,677 (88% fast) | 3,375, 24,379 (74% fast) |

Where 40 proxies share ten cores, packets decide, and the fast path loses although most commits take it.
So the super-quorum stays the default for light load, and the designated quorum is an option. It was not
timed with two slow replicas or with a zone down; a scenario shows only that its fast path returns. The
active quorum by itself was timed once, on `peak` with `disk`: 3,178 us with it and 2,982 without, which
is within that host's noise. [loaded-tails.md](loaded-tails.md) has the later measurements of both, and the present limits for
forwarding and spacing.

Syncs were first a 24th of the commit latency apart. Responders were then 95% busy, and a fixed 60 us was
no slower than 20, so the interval is a twelfth.

With `disk`, the four cores that no polling thread had were full: four followers' execution, and five
replicas' checkpoints and compression. One run collapsed to a p50 of 1.2 s. With six such
cores, four runs on another machine had 1,589 to 2,326 us, against 1,884 to 1,950 for 0.1.0 between them,
with a worse p99 (4.3 to 24 ms against 3.9 to 4.5). While a build or a second cluster shared that machine,
15 runs collapsed, whatever the number of shared cores; 0.1.0 was not run under that interference.

## Two faults that only separate machines showed

At a commit latency of 10 ms, most of 20,000 connections overlap their commands and become streams.

- A resubmitted command lowered its batch's known position, and commands that were skipped in that batch
  inherited it. The position then never advanced, and up to 45% of one machine's reads got `TIMEOUT`.
  Resubmissions now have batches of their own.
- The streams displaced each other in 4,096 slots, and 24% of all commands were skipped and logged twice.
  With 65,536 slots, p50 and p99 went from 11.4 and 31 ms to 8.5 and 17 (0.1.0: 9.3 and 25).

## Duplicate fetches

The scenario with two lagging followers began to fetch 18% more than their gaps. First guess: a probe's
answer from the source was credited to the other holder. That was true, and left 14%. Second guess: too
few attempts at that holder; it changed nothing. The rest came from requests of one burst that were
reordered, at a holder that needed 70 ms between two iterations. The wait for an overtaken request now
grows with the holder's queueing delay.
