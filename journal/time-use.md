# Where the main job's time goes

The main job is `cidrel bench --profile customer`: 300,000 commands/s over 20,000 connections, 40 proxies and 5 replicas with `disk`,
and 400 us between zones. It ran at that full load, but with every node and the generator on **one** virtual machine of 32 cores and one
disk. So a "machine" below is a process, and separate machines are not measured. The build is release 0.4.0 (c873c9d4).

```sh
benchmarks/latency/measure_time_use.py build/release/cidrel --profile customer --warmup 5 --duration 15 --tolerate-lag
```

The *limit* is the measured floor: a minimal program with the same processes, generator, delay and durable writes, but without execution,
encryption or fault handling. It ran just before each run. Counted instead from unit costs, one zone round trip (400 us), one flush
(373 us) and a client's round trip (100 us) give about 870 us. Times are in microseconds. Node metrics include the warm-up.

| | Run 1 | Run 2 (invalid) | Run 3 (invalid) |
|---|---|---|---|
| **Limit**, p50 | 1,163 | 1,130 | 1,884 |
| **Typical request**, p50 | 1,884 (1.6 times) | 2,720 (2.4 times) | 6,095 (3.2 times) |
| p90 | 3,768 | 1,224,737 | 11,665 |
| **Slowest 1%**, p99 | 15,860 | 8.9% failed | 28,574 |
| *Phases of the typical request* | | | |
| Waiting in the generator | 11 | 14 | 39 |
| Client to proxy | 142 | 186 | 765 |
| Waiting for a batch | 128 | 185 | 462 |
| Replication: zone delay, ordering, flush | 1,320 | 1,726 | 3,313 |
| Replica to proxy | 184 | 290 | 1,059 |
| Proxy to client | 85 | 116 | 374 |
| *The 40 proxies: half / 90% / last* | | | |
| Their p50 | 1,884 / 1,982 / 1,982 | 2,392 / 2,589 / 2,654 | 5,177 / 5,439 / 5,571 |
| Their p99, ms | 131 / 203 / 281 | 1,896 / 2,517 / 2,651 | 33 / 36 / 39 |
| *The 5 replicas: third / last* | | | |
| Their flush, p50 | 397 / 631 | 471 / 762 | 1,040 / 1,589 |
| Their flush, p99 | 4,653 / 11,665 | 19,661 / 51,905 | 7,012 / 9,568 |
| *The leader, in cores* | | | |
| Ordering loop: computing / waiting for messages | 0.73 / 0.27 | 0.56 / 0.44 | 0.59 / 0.41 |
| Sending and receiving | 1.20 | 0.78 | 0.96 |
| Executing | 0.41 | 0.38 | 0.57 |
| On disk: mean flushes in flight | 1.74 | 3.14 | 1.64 |
| *The host's 32 cores, in the first 10 s* | | | |
| User / kernel / network interrupts | 10.5 / 14.8 / 5.1 | 10.3 / 14.9 / 5.0 | 10.7 / 13.2 / 5.5 |
| Idle / stolen | 1.4 / 0.02 | 1.5 / 0.19 | 1.3 / 1.32 |
| Generator / proxies / replicas, whole run | 8.0 / 10.6 / 11.3 | 8.0 / 11.0 / 10.4 | 7.9 / 10.2 / 11.2 |
| Disk writes, MB/s | 739 | 653 | 656 |

CPU times of polling threads include their polling; the leader's rows exclude it.

## Why the last ones were last

- **No proxy is a straggler.** The last one's p50 is 5 to 11% above the middle one's, and their p99 rises together. So the tail comes from what they share.
- **Run 3 waited for cores.** With 1.3 to 1.6 stolen cores and about one idle one, every phase was 2.5 to 6 times longer than in run 1, and the floor 1.6 times.
- **Run 2 probably waited for the disk.** Under 0.2 cores were stolen. While it collapsed, idle time *rose* from 1.5 to 3.6 cores, disk writes fell from 653 to
  471 MB/s, twice as many flushes were in flight, and the leader throttled for 1.4 s. So a lack of cores is not the only cause of `OVERLOADED`. Whether the
  shared disk or the replicas' own background writes delayed the flushes is not separated.

## Runs of 60 s

Six runs with `--warmup 15 --duration 60` on another such machine were all invalid, with 0.2 to 18 stolen cores. None had a violation.

| Fault | Failed commands | Longest gap, ms | Flush p99 of the replicas, ms |
|---|---|---|---|
| None | 45%, 34%, 65% | 39, 683, 601 | 30 to 83 |
| The leader is killed | 18%, 10%, 32% | 455, 408, 4,495 | 33 to 59 |

## With and without the disk

`customer --warmup 8 --duration 45 --check off` ran without a fault on a quiet machine, once with its data on the shared disk and once with
`--data-dir /dev/shm`. The replicas do the same checkpoints, merges and flushes in both. 0.4.0 and 9d8f5c3d alternated. The host was 3 to 4% idle in every run.

| Build | Data | Failed, thousands of 13,500 | p50, ms | Longest gap, ms | Steal time, % |
|---|---|---|---|---|---|
| 0.4.0 | Disk | 300\*, 949\*, 297\* | 2.6, 4.7, 2.0 | 137, 175, 180 | 1, 2, 0 |
| 9d8f5c3d | Disk | 1,199\*, 563\*, 0 | 3.6, 2.0, 1.8 | 32, 41, 82 | 2, 0, 0 |
| 0.4.0 | tmpfs | 118\*, 0, 0 | 4.4, 1.6, 1.5 | 115, 19, 11 | 1, 0, 0 |
| 9d8f5c3d | tmpfs | 0, 0, 0 | 3.0, 1.9, 1.4 | 23, 9, 14 | 4, 1, 0 |

A \* marks a run in which the load generator fell behind too. Those are exactly the runs with failed commands. So the background work does not stall commits by
itself: without the device, no command of today's build failed. Its refusals came only on a host with one idle core whose disk also took 520 to 630 MB/s
from five replicas. Whether a replica's own background writes would delay its flushes on a disk of its own is not measured.

## What stands in the way

The valid run is within twice the limit. The host has about one idle core, two thirds of its CPU time are in the kernel, and five replicas share one disk.
The next measurement is the same load with a disk and cores for each replica, which would separate these causes from the product's own.

## The cost of the fixes after 0.4.0

The fixes that touch the commit path add two bytes to a batch, a state hash for each commit slice and a few stores for each command. 6a725eb6 alternated
with 0.4.0, three times each. The ranges of the two builds overlap in every row, and are too wide to show a small cost.

| Profile, p50 in us | 0.4.0 | 6a725eb6 |
|---|---|---|
| `customer`, 15 s (\* invalid) | 1,884; 2,720\*; 6,095\* | 8,192\*; 2,261; 4,653 |
| Its floor | 1,163; 1,130; 1,884 | 12,452\*; 1,524; 1,196 |
| `light` | 422; 664; 438 | 631; 471; 614 |
| `large-payloads` | 1,262; 2,015; 1,294 | 1,393; 1,327; 1,589 |
| `throughput --rate 400000` | 8,782; 1,851; 1,524 | 1,589; 2,261; 1,425 |

The runs of 9d8f5c3d [above](#with-and-without-the-disk) also had these, for 5 s each. Those ranges overlap too.

| Profile, p50 in us | 0.4.0 | 9d8f5c3d |
|---|---|---|
| `light` | 430; 397; 414 | 504; 414; 406 |
| `large-payloads` | 1,098; 1,163; 1,098 | 1,294; 1,130; 1,098 |

2a7d66f4 adds two checks for empty queues to `ProxyTable::flush`, and two branches to each iteration of `GenerationManager::poll`. Its ranges overlap those of 0.4.0 again, and
no run had a violation. The CPU time of a whole series was 0.5% higher. [The manual](../docs/performance.md#with-a-leader-kill-against-release-040) has its leader kills.

| Profile, p50 in us | 0.4.0 | 2a7d66f4 |
|---|---|---|
| `light` | 549; 479; 520 | 479; 504; 446 |
| `large-payloads` | 1,262; 1,163; 1,327 | 1,098; 1,393; 1,294 |

## Earlier leader kills

`customer --fault kill-leader --duration 60` on 4b835e7d, alternating with 0.4.0, had no violation. A \* marks an invalid run.

| Figure | 4b835e7d | 0.4.0 |
|---|---|---|
| Failed commands | 0; 0; 54,555 | 258,491\*; 0; 506,867\* |
| p50, us | 1,982; 1,982; 1,884 | 2,196; 1,753; 2,392 |
| Longest gap, ms | 53; 50; 130 | 149; 57; 103 |

Commit b1432707 had alternated with 0.3.0:

| Run | Figure | 0.4.0 | 0.3.0 |
|---|---|---|---|
| `disk`, `--fault kill-leader`, 60 s after 15 s | p50, ms | 2.1, 3.4\*, 5.8 | 2,449\*, 424\*, 2.3 |
| | p99, ms | 54, failed, 106 | Failed in each |
| | Longest gap, ms | 63, 194, 88 | 235, 695, 948 |
| | View changes | 1, 2, 1 | 2, 4, 5 |
| | Thousand `OVERLOADED` replies | 0, 754, 5 | 6,735, 1,507, 697 |
