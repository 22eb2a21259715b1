# Thirty minutes at peak

## Problem

A checked run of 30 minutes at 300,000 commands/s, with both retention limits, should be flat in memory, disk and latency, and no
command should fail. It had never been completed with a disk for each replica.

## Fitting the checker into the network

The machines were those of [separate-machines.md](separate-machines.md), with 8 cores each. With an MTU of 1,500, one machine's tunnel carried
about 140 MB/s out and 120 MB/s in at once. The load is 75 MB/s as RESP, and its log 55 MB/s from a replica or 85 MB/s as RESP.

| Layout | Result |
|---|---|
| One generator, which reads the log through remote proxies | Overloaded within seconds |
| One generator, with a local proxy for the log (`--check-address`) | The same: its tunnel took 97% of a core |
| Five generators beside the proxies, each reading the whole log | The replicas' tunnels saturated |
| A generator on each replica's machine, where the log is local | The leader's tunnel saturated: a p50 of 17 to 78 ms |
| Generators on two followers | A p50 of 9 ms, until a third machine lost half of its CPU time to its host |
| Generators on three followers | A p50 of 9 to 14 ms. Used below |

Each generator checks its own replies against the whole log. Real-time order between different generators is not checked.

## Followers fetched what was only delayed

The first such run was flat for 16 minutes. Then a follower's machine lost 15 to 27% of its CPU time. Three followers fell behind in turn, the
median rose to 600 ms, and commands failed in the 22nd minute. No reply was wrong.

I first blamed the tunnel for dropping datagrams. But the worst follower had evicted 463 incomplete messages, and fetched 1,004,908
payloads, 14% of all. A sync that overtakes the proxy's copy of a batch started a fetch after 60 us, on a path with milliseconds of jitter.
Each fetch lengthened the queue that had caused it. A follower received up to 82 MB/s for 51 MB/s of batches, and the leader sent up to 68 MB/s.

| Option | Verdict |
|---|---|
| Fetch when a later batch of the same proxy has arrived | Needs state for each proxy, and still a timeout for the last batch. Not built |
| A grace period of at most 2 ms | Tried before, and fetched no less ([loss-and-lag.md](loss-and-lag.md#gaps-at-a-follower)) |
| **Eight times the queueing delay to the leader, at most 25 ms** | Chosen. The factor was not tuned |

The four followers then fetched 0 to 19 payloads a second instead of 20 to 1,050, and the leader sent 9 MB/s instead of 15 to 28. A forwarded
batch has no other copy to wait for, and a lagging follower's payloads are long gone, so neither waits longer. The same machines then ran for
11 minutes, until I stopped them, with one losing up to 17% of its CPU time, and no follower received over 52 MB/s in any sample.

There is a price. A lost batch is fetched later on a congested path, and the early fetch also was a second path for a slow one. With 40
proxies, two pairs of runs had a p50 of 10.4 and 12.5 ms without the longer wait, and 10.9 and 15.6 ms with it, while the network was slowing.
A limit on the share of early fetches might keep both gains, and is untried.

## The complete run

Five replicas and five machines with two proxies each, an MTU of 1,500, `disk` durability and the limits of `soak`. `network.polling` was off,
and datagrams had 1,472 bytes. The two weakest replica machines of the failed run now ran proxies. Three generators sent 100,000 commands/s
each, over 20,000 connections in all, in bursts of 32.

In 1,810 s, none of 543 million commands failed, and the checks found no violation and left no reply unverified. There was no view change
after the warm-up, and no catch-up. The quantiles are medians of those of each second, and the sizes are the largest of any replica.

| Minutes | p50, ms | p99, ms | Slowest, ms | Memory, GB | Disk, GB | Written, MB/s | Descriptors |
|---|---|---|---|---|---|---|---|
| 0 to 5 | 11.1 | 23 | 441 | 1.99 | 4.01 | 70 to 73 | 215 |
| 5 to 10 | 11.9 | 25 | 2,032 | 2.03 | 4.03 | 69 to 72 | 218 |
| 10 to 15 | 11.9 | 24 | 367 | 2.13 | 4.02 | 69 to 73 | 213 |
| 15 to 20 | 11.1 | 28 | 611 | 2.11 | 4.05 | 70 to 73 | 225 |
| 20 to 25 | 10.4 | 23 | 370 | 2.13 | 4.00 | 70 to 72 | 208 |
| 25 to 30 | 11.1 | 24 | 2,366 | 2.12 | 4.02 | 70 to 72 | 207 |

Over the whole run, the generators had a p99 of 34 to 38 ms, a p99.9 of 74 to 118 ms, and no gap over 85 ms. Four times, some commands of one
generator took about 2 s, while the others' did not; the cause is unknown. All three sent over 1% of their commands more than 1 ms late, so
`bench` marks the latencies invalid. That lag, 2.0 to 2.4 ms at p99, is included in them.
