# Past measurements

Individual runs that the manual used to list. Unless a section says otherwise, they measured release 0.1.0 (commit 5e8094c) or a
commit shortly before it, on a 32-vCPU AMD EPYC virtual machine with one disk. They do not describe the current code.

## Deduplication index

`build/release/benchmarks/dedup/dedup_benchmark DIRECTORY MILLIONS_OF_IDS` runs the index alone,
with 10-byte replies, and checks every answer. These figures are from one run each on a 32-vCPU AMD
EPYC virtual machine, with the files on tmpfs. The run with 500 million IDs was beside other work, which inflates its
times. A range is from before and after a restart and a merge.

| | Empty | 30 million IDs | 500 million IDs |
|---|---|---|---|
| Memory per ID: filters and block indexes | | 3.11 to 3.20 B | 2.59 to 2.69 B |
| Resident size per ID, without the recent tables | | | 3.31 to 3.40 B |
| Resident size of the process, with 120 MB of recent tables | | | 1,774 to 1,839 MB |
| Disk per ID | | 43.9 B | 43.6 B |
| Bytes written per ID | | 83 B | 126 B |
| False positives per new ID | | 1.5 in 1,000,000 | 2.9 in 100,000 |
| Lookup plus insert, batches of 8 | 43 ns | 215 ns | 499 ns |
| Lookup plus insert, batches of 64 | | 177 ns | 510 ns |
| Retries of the oldest IDs per second | | 75,000 | 64,000 |
| Restart | | 0.2 s | 0.8 s |

The resident size includes 310 to 410 MB, mostly free memory that the allocators keep. Up to 268 MB of it, or 0.54 bytes per ID here,
is the process's fixed cache of large blocks, which checkpoints share. So the index needs under 3 bytes per ID, but the process as
a whole does not. The fill to 500 million IDs sustains 1.9 to 2.1 million lookups plus inserts a second in batches of 64, merges
included. Batches of one reach 1.0 million.

**Commit latency.** With data directories as further arguments, the benchmark links its runs into the checkpoints of a
stopped scratch cluster. Such a cluster of five replicas and a new one took turns at `peak` with `memory` durability,
in runs of 3 s on a quiet machine:

| IDs in the index | p50, us | p99, us |
|---|---|---|
| 508 to 510 million | 203, 219, 256 | 438, 479, 746 |
| 1 to 4 million | 203, 219, 231, 315 | 504, 565, 680, 860 |

The medians are within 3% at p50; runs of one cluster differ by more.

**Start of a cluster.** With its files on tmpfs, that cluster commits 1.7 s after all five replicas start on one machine, and
a replica that restarts alone is ready after 0.6 s. From a disk, each replica must also read about 2 GB.

The **extrapolation** to 26 billion IDs: the last tier stores 49 bits of each key, which gives 2.85
bytes per ID, or 74 GB. About 1 new ID in 10,000 causes a needless read. A lookup touches one more tier
than at 500 million, and a restart reads about 100 GB of prefixes, which takes minutes.

`cidrel bench --profile oldest-retries --preload 3000000 --warmup 4 --duration 5`, with five replicas on
that machine and one disk, otherwise idle. `--oldest-retry-share 0` gives the rows without retries.
About a third of the preload is still cached when a run starts.

| Durability | Old retries/s | Other writes: p50 | p90 | p99 | Old retries: p50 |
|---|---|---|---|---|---|
| `memory`, three runs | 0 | 195 to 274 us | 274 to 1,163 us | 0.5, 13 and 18 ms | |
| `memory`, two runs | 10,000 | 219 to 223 us | 324 to 356 us | 0.6 and 6.5 ms | 1.0 to 1.1 ms |

In memory mode p99 varies more between runs than the retries move it. For `disk`, one run of 16 s alternates:
`benchmarks/dedup/send_old_retries.py` sends 10,000 old retries a second for 600 ms and as many new IDs for
300 ms, beside `cidrel bench --profile peak --rate 290000 --json FILE`. `benchmarks/state/measure_background_cost.py
FILE` compares the phases.

| Other commands, `disk` | p50 | p99 | p99.9 |
|---|---|---|---|
| Beside new IDs | 858 us | 4.6 ms | 7.0 ms |
| Beside old retries | 1,104 us | 6.9 ms | 11.7 ms |

So p99 rises by about 50%, because the leader's reads queue with the flushes of all five replicas. All 127,000 retries
got their original replies, at a p50 of 2.6 ms, and 103,000 of them took a read.

## State transfer

`benchmarks/transfer/measure_catch_up.py build/release/cidrel --check off --duration 3` preloads 10
million credits, empties a follower under the `peak` load, and waits until it has executed the whole
log. These are single runs of release 0.1.0, with five replicas and their one disk on a 32-vCPU machine that was
otherwise idle. The rates count the checkpoint and the history from before the follower was emptied.

| Options | Checkpoint and compressed history | Transfer | Until current | p99 before and meanwhile |
|---|---|---|---|---|
| `--durability memory` | 1,052 + 696 MB | 8.1 s, 217 MB/s | 13.5 s, 129 MB/s | 0.46 and 1.5 ms |
| `--durability disk` | 1,043 + 609 MB | 7.3 s, 226 MB/s | 11.8 s, 140 MB/s | 7.9 and 20 ms |
| `--durability memory --round-trip-us 1000` | 1,039 + 479 MB | 6.5 s, 232 MB/s | 11.5 s, 132 MB/s | 2.5 and 2.6 ms |
| `--durability memory --preload 8000000` | 831 + 566 MB | 4.7 s, 296 MB/s | 8.3 s, 169 MB/s | 0.47 and 0.53 ms |

## Disk and write-ahead log

These figures are for one virtual disk of a 32-vCPU AMD EPYC machine, which serves requests one at a time
and has no force unit access. They double or worse when the host withholds CPU time from the machine.

`build/release/benchmarks/disk/disk_benchmark --dir DIR`, with an existing `DIR`, measures the disk alone:

| Options | Rate | p50 |
|---|---|---|
| `--processes 1` | 7,100 durable writes/s of 16 KiB | 133 us |
| none: five processes | 17,200/s | 274 us |
| `--depth 2` | 23,300/s | 397 us |
| `--operation write --bytes 262144 --depth 2` | 2,600 MB/s | 1,024 us |

`cidrel bench`, with five replicas on that disk; one run of 1.5 to 4 s each.
[Performance](../docs/performance.md) has the commit latencies.

| Options | Flush p50 | Flush p99 |
|---|---|---|
| `--profile light` | 256 us | 745 us |
| `--profile peak --set ordering=deadline` | 331 us | 1.4 ms |
| The same with `--set log.retention_bytes=280000000 --warmup 11` | 331 us | 1.6 ms |

At `peak` a replica writes 185 bytes a command to this log, and about 200 to its history and checkpoints.
`build/release/benchmarks/wal/wal_benchmark --dir DIR` times the log alone.

## Execution

On a 32-vCPU AMD EPYC virtual machine, the three steps take 0.6 us for a ledger write of 200 bytes in
queued batches of 64, and 1.0 us in single batches of 4:

```sh
build/release/benchmarks/execution/execution_benchmark NEW_DIRECTORY 64 32 3000000
build/release/benchmarks/execution/execution_benchmark NEW_DIRECTORY 4 1 3000000
```

`state_benchmark --costs`, with 10 million accounts, took these times over four runs while
other work oversubscribed the machine. `table_benchmark` times the growth of the table alone.

| Measurement | Result |
|---|---|
| Prefetch, execute and commit of a write, in batches of 256 | 0.57 to 0.95 us |
| The same in batches of 16 | 0.70 to 1.07 us |
| The same in batches of 1, including six clock readings | 1.6 to 2.0 us |
| Rollback of 1 million writes, in batches of 256 | 163 to 248 ms |
| The same in batches of 1 | 268 to 398 ms |
| Growth of the table alone to 200 million records (one run) | 14.1 GB; longest pause 1.6 ms of CPU time |

## Sizes

A replica holds the whole state. These sizes are its own metrics after 8.3 million writes of about 200 bytes,
from `cidrel bench --profile peak`:

| Item | Disk | Memory | Bounded by |
|---|---|---|---|
| Log entry | 148 bytes | | `log.retention_bytes` |
| Account or open hold | 59 bytes | 69 bytes | |
| The rest, without request IDs | up to `wal.max_bytes` | 0.6 GB, and up to 6 GB with full caches | |

## Simulator

The median seed commits 1,200 commands through 60 faults and 12 view changes, in 1.9 simulated
seconds. A seed costs about 0.2 CPU-seconds on a loaded 32-core x86-64 machine, and fails after 120 s
of real time (`--timeout`).

## Seeded bugs

The seed column is for the first 1,000 seeds. Rows for bugs added after 0.1.0 date from their addition.

| Patch | Caught by seeds | Caught by a scenario |
|---|---|---|
| `fast-quorum-of-a-majority` | yes | yes |
| `coverage-of-previous-index` | yes | yes |
| `vote-before-flush` | yes | yes |
| `vote-ignores-earlier-keys` | yes | |
| `vote-ignores-repair-marker` | yes | |
| `sync-acknowledged-before-flush` | yes | yes |
| `follower-inserts-late-batch` | yes | yes |
| `restamp-trusts-clock` | yes | yes |
| `restamp-treated-as-sync` | yes | yes |
| `duplicate-answered-early` | yes | yes |
| `dedup-window-ends-at-tail` | yes | yes |
| `second-copy-answers-reused-id` | yes | yes |
| `repeated-read-sees-later-write` | yes | yes |
| `dependent-overtakes-predecessor` | yes | yes |
| `deferred-command-settles` | yes | |
| `settings-not-compared` | yes | yes |
| `view-number-not-durable` | yes | |
| `last-normal-view-ignored` | yes | yes |
| `rebuild-needs-a-majority` | yes | yes |
| `rebuild-threshold-grows-too-fast` | yes | |
| `rebuild-takes-any-entry` | | yes |
| `leader-resumes-after-restart` | yes | yes |
| `restart-truncates-to-sync-point` | yes | yes |
| `gap-leaves-disk-complete` | yes | yes |
| `old-disk-accepted` | yes | yes |
| `complete-before-catching-up` | yes | yes |
| `recovery-skips-uncommitted` | yes | yes |
| `recovery-skips-previous-incarnation` | yes | yes |
| `recovery-ignores-nonce` | | yes |
| `vote-ignores-incarnations` | | yes |
| `view-change-ignores-incarnations` | | yes |
| `space-ignores-view-change` | | yes |

## After 0.1.0: the cost of background work

The binary `cidrel_gated` suspends checkpoints, merges, file removal and trimming for a third of
each 900 ms, so a run contains its own control. That also concentrates the work into the remaining time. A single replica has the
disk to itself, but no quorum to hide its stalls. The quantiles are interpolated from those of each 10 ms.

```sh
build/release/benchmarks/state/cidrel_gated bench --profile peak --replicas 1 --check off --warmup 8 --duration 27 \
  --set log.retention_bytes=200000000 --json run.json
benchmarks/state/measure_background_cost.py run.json
```

| Work active / suspended | p50, us | p99, ms | p99.9, ms |
|---|---|---|---|
| First run | 386 / 383 | 1.20 / 1.06 | 2.8 / 2.3 |
| Second run | 353 / 346 | 1.01 / 0.95 | 2.3 / 2.1 |
| Third run | 365 / 366 | 1.11 / 0.89 | 2.6 / 1.4 |

## Commit latency of release 0.1.0

### Method

All five replicas, the proxies and the load generator share one virtual machine with 32 AMD EPYC
vCPUs and one disk. Settings are the defaults, with encryption between nodes and checkpoints running.
Latency counts from the scheduled send to the reply at a TCP client; [benchmarking](../docs/benchmarking.md)
describes the workload and the profiles. A server that does nothing shows a p50 of 30 to 40 us under
the `peak` load.

The hosts were shared. While one withheld CPU time from the vCPUs, latency rose by up to three orders of
magnitude and leaders lost their views, so expect these figures only on cores of your own.

### Peak load

300,000 commands/s over 20,000 connections and 8 proxies, in runs of 60 s with every reply checked:

```sh
cidrel bench --profile peak --warmup 4 --duration 60 --durability MODE
```

| Durability | CPU time that the host withheld | p50 | p99 | p99.9 | Fast path |
|---|---|---|---|---|---|
| `disk` (default) | under 0.1% | 1.26 ms | 11 ms | 20 ms | 85% |
| | 0.6% | 1.92 ms | 7.7 ms | 15 ms | 14% |
| | 0.9% | 2.26 ms | 30 ms | 50 ms | 57% |
| `memory` | 0.3% | 348 us | 3.4 ms | 20 ms | 0% |
| | 0.4% | 373 us | 14 ms | 47 ms | 0% |
| | 1.1% | 389 us | 4.4 ms | 10 ms | 0% |

None of these had a violation, a failed command or a view change. With `memory`, `auto`
[forwards](../docs/protocol.md#normal-operation), and the limit is the leader's ordering thread. Hosts differ: on
the fastest, unchecked runs of 3 s had a p50 of 186 to 207 us.

With `disk`, the limit is the one disk, which serves five replicas' flushes, history and checkpoints in turn.
They write about 600 MB/s in either mode, and a disk that delivers less builds a backlog. About one run in five on these hosts
had one, with a p99 of seconds. In the one that was observed, the virtual disk gave about 500 MB/s for 8 s, and a write took up to 4.8 ms
instead of 0.3.

With both retention limits set (`--profile soak`: `disk`, 1.5 GB of log, 10 million IDs, accounts preloaded), a
checked run of 110 s had a p50 of 0.94 ms and a p99 of 7.1 ms. One of 11 minutes on another host had no view change,
but 0.6% of its commands failed, for an unknown reason. [Separate machines](#separate-machines) has longer runs.

In runs of 3 s by `scripts/bench-latency-curve`, etcd 3.4 had five members on the same
machine, and did not sustain 25,000/s.

### Other profiles

Ranges of three runs of 6 s, mostly on commit 7d2fa77: `scripts/bench-series --common '--check off --warmup 3 --duration 6
--durability MODE' '--profile NAME'`. All sustained their rate. With `disk`, runs this short are faster
than those of 60 s, so compare them with the first row.

| Profile | `memory` p50, us | p99, ms | `disk` p50, us | p99, ms |
|---|---|---|---|---|
| `peak` | 256 to 397 | 0.6 to 3.1 | 1,163 to 1,360 | 3.1 to 4.3 |
| `peak`, `ordering = "leader"` | 231 to 324 | 0.5 to 1.0 | 1,040 to 1,229 | 2.4 to 4.2 |
| `peak`, `ordering = "deadline"` | 299 to 565 | 0.8 to 8.2 | 1,130 to 1,622 | 2.7 to 7.5 |
| `light` | 71 to 85 | 0.16 to 0.22 | 414 to 430 | 1.0 to 1.1 |
| `proxies` | 496 to 746 | 1.0 to 2.5 | 1,491 to 1,819 | 3.1 to 3.9 |
| `zones` | 729 to 762 | 1.4 to 1.5 | 1,491 to 1,556 | 3.4 to 4.7 |
| `customer` | 1,229 to 1,393 | 2.1 to 2.5 | 2,196 to 2,916 | 4.3 to 60 (one run invalid) |
| `customer --fault skew --fault spikes` | 1,294 to 1,360 | 2.2 to 2.3 | 2,015 to 2,261 | 3.6 to 4.3 |
| `late` | 389 to 438 | 1.0 to 1.2 | 1,130 to 1,393 | 2.8 to 3.3 |
| `late-batches` (5.1% late) | 307 to 364 | 0.9 to 1.1 | 1,098 to 1,524 | 2.9 to 6.8 |
| `lossy` (six runs) | 532 to 746 | 2.0 to 12 | 1,229 to 2,392 | 3.9 to 22 |
| `zone-down` | 223 to 266 | 0.5 to 0.7 | 746 to 909 | 1.6 to 2.6 |

With deadlines, at least 99% of `peak` and `light` took the fast path with `memory`; with `disk`, 76 to 86% and 94 to
95%. With `memory` and round trips of 250 us, 1 ms and 2 ms between zones, the p50 was 0.6, 1.4 to 1.5 and
2.4 to 2.5 ms (two runs of 3 s each; a third, on a contended host, fell behind). With 20% loss on every link,
about 120,000 of 300,000 commands/s commit (`disk`, 6 proxies, two runs).

`throughput --rate 0` commits 0.80 to 1.13 million writes/s with `memory` and data on tmpfs, at a p99 of 31
to 47 ms, and 0.56 to 0.65 million with `disk`, at 72 to 95 ms (three runs of 4 s).
The profile uses 4 proxies and 4 sleeping workers, which leaves the cores to the replicas. The
limits are the one thread that executes commands, and the disk's bandwidth. Under `overload --duration 9` with `memory` and tmpfs,
98% of the measured capacity committed, and the median was normal 6 ms after the backlog had ended. With data on the disk, the whole
capacity committed in both modes, but the median was not normal again by the end of the run (one run each).

### Failover

The longest time without a commit at peak load, in three runs of each. On machines that stall repeatedly, the
[leader timeout adapts](../docs/protocol.md#failure-detection-and-view-change), and a failover can take 200 ms.

| The leader is | `memory` | `disk` |
|---|---|---|
| Killed | 33 to 34 ms | 33 to 37 ms |
| Paused | 30 to 34 ms | 36 to 37 ms |
| Cut off | 26 to 39 ms | 38 to 44 ms |
| Killed under `customer` | 35 to 43 ms | 39 to 45 ms |

### Planned handover

A leader that gets `SIGTERM`, or is asked by `cidrel transfer-leader`, starts the view change itself, so
no timeout passes. The table has the longest time without a reply in a whole run at peak load, whatever
its cause: `cidrel bench --profile handover --warmup 2 --duration 3`, or `handover-transfer`.

| Durability | `SIGTERM` | `cidrel transfer-leader` |
|---|---|---|
| `memory` | 1 to 16 ms (six runs) | 1 to 2 ms (three runs) |
| `disk` | 4 to 10 ms (six runs) | 10.8 ms; 5.7 ms in a run with ten transfers |

With `disk`, a handover waits for several flushes in sequence, so it follows the disk's latency. The cause
of two gaps of 15 and 16 ms with `memory` is unknown; the other four were at most 4 ms.

### Client TLS

TLS 1.3 adds 6 to 14% to the median at `peak` with `memory` durability (291, 266 and 274 us against 274,
236 and 240), and 0 to 18% with `disk`, in three pairs of runs of 5 s. That includes the generator's own
encryption. Such pairs vary: three others gave 18 to 37% with `memory`. To repeat them,
add `--set proxy.tls_certificate_file=CRT --set proxy.tls_key_file=KEY --tls-ca CRT`.

An idle connection costs the proxy 1.6 KB with TLS 1.3, and 0.9 KB in plaintext. TLS 1.2 connections stay
in OpenSSL, at about 19 KB each. With 20,000 connections that path saturated this machine at
`peak` when it carried TLS 1.3 too, so use TLS 1.3 at high rates.

### Other workloads

One run of 2 to 4 s each, at 300,000 commands/s unless stated: `cidrel bench --profile NAME --durability
memory --check off --warmup 1 --duration 2`. The `peak` mix had a p50 of 207 to 215 us on the same build.

| Profile | p50 | p99 | Notes |
|---|---|---|---|
| `balance-reads` | 182 us | 471 us | |
| `request-get` | 195 us | 696 us | |
| `retries` | 260 us | 729 us | 90% retries of recent writes |
| `hot-account` | 236 us | 11 ms | p99 was 3.4 ms in another run |
| `idle-connections` | 219 us | 1.5 ms | 100,000 connections |
| `large-payloads` | 696 us | 1.7 ms | 1,000/s of 64 KiB |
| `deep-pipelines` | 2.9 ms | 7.0 ms | From the start of a burst of 1,000 writes |
| `mixed-pipelines` | 8.8 ms | 26 ms | The same with 20% reads |
| `hot-proxy` | 174 ms | 373 ms | 210,000/s on one proxy |
| `peak --proxies 200` | 5.0 ms | 178 ms | No failure |

- **One overloaded proxy.** 50,000 unpipelined commands/s take 80% of a proxy. When it is saturated,
  commands wait until several share a read and a write. The other proxies still committed in 190 us.
- **200 proxies** share the 32 cores with the replicas and the generator here, so that row shows that they
  work, and not their latency on hosts of their own.
- **`LOG.READ`** delivers 1.1 to 1.2 million entries/s to one consumer that parses every entry and its
  command (`--profile log-read`, two runs, on logs of about 1 million entries).

### When the fast path helps

The fast path saves the hop from the leader to the followers, and two thirds of the leader's packets.
It pays a hold that covers the jitter of the network and of the nodes' threads.

- **It helps** at light load, by a few microseconds, and with `disk`, where followers flush during the hold.
  `auto` also prefers it with 1 ms or more of steady delay between zones.
- **It ties** with `ordering = "leader"` at 400 us between zones: the hop that it saves is within one zone.
- **It loses** on one host at peak load with `memory`, where packets cost more than hops, and on a network
  with much jitter. With two of five replicas down there is no fast quorum.

`ordering = "auto"` [chooses](../docs/protocol.md#normal-operation) by itself.

### Real zones and network disks

At best a commit takes one round trip from the proxy to its third or fourth nearest replica, plus 1.3
to 1.5 flushes, plus half the [batch spacing](../docs/protocol.md#congestion-and-loss). On a network disk with
flushes of 1 ms or more the flush dominates; `durability = "memory"` removes it, at the price stated in
[guarantees](../docs/guarantees.md). `cidrel doctor` measures both terms on your hosts.

#### Separate machines

Five replicas on 8-core virtual machines in three zones, with the default settings and an MTU of 1,500.
Twenty 4-core machines each ran two proxies and one generator, for 20,000 connections in all:

```sh
cidrel bench --address 127.0.0.1:7400 --address 127.0.0.1:7401 --rate 15000 --connections 1000 \
    --warmup 6 --duration 30 --allow-other-clients --check off
```

The zones had no added delay, but all traffic passed through a user-space tunnel on each machine. The
hosts were shared, and their speed can vary by a factor of two. Round trips are medians of ICMP echoes
from the proxies' machines to the leader's. Quantiles are the median generator's; the worst had up to
1.7 times as much. Each row is a run of 30 s at 300,000/s, and no command failed. The last three
rows are from a second set of machines, where a slow leader handed over during each warm-up.

| p50 | p99 | Longest gap | Round trip, idle | Under load | p50 in round trips, idle and loaded |
|---|---|---|---|---|---|
| 11.3 ms | 26 ms | 31 ms | 2.5 ms | 4.1 ms | 4.6, 2.8 |
| 8.7 ms | 19 ms | 18 ms | 2.0 ms | 3.0 ms | 4.4, 2.9 |
| 9.3 ms | 21 ms | 19 ms | 2.1 ms | 4.0 ms | 4.4, 2.3 |
| 8.5 ms | 20 ms | 22 ms | 2.2 ms | 3.3 ms | 3.9, 2.6 |
| 8.2 ms | 19 ms | 32 ms | 2.3 ms | 3.3 ms | 3.6, 2.5 |
| 8.5 ms | 19 ms | 18 ms | 2.2 ms | 3.3 ms | 3.9, 2.6 |
| 9.0 ms | 24 ms | 22 ms | 2.6 ms | 3.9 ms | 3.5, 2.3 |
| 9.3 ms | 27 ms | 29 ms | 2.6 ms | 3.3 ms | 3.5, 2.8 |
| 9.2 ms | 23 ms | 21 ms | 2.3 ms | 3.3 ms | 4.1, 2.8 |

The leader's median flush took 0.4 to 1.2 ms. The jitter rules out the fast path, so `auto` orders at the
leader, and a commit takes three hops.

Three longer, unchecked runs had the retention limits of `soak`, `--accounts 500000 --preload 500000 --tolerate-lag` for
each generator, and a scrape of every replica's `/metrics` each second. All held 300,000/s without a failed command. The first
and the leader's power losses below are of commit d1f87ac, the second is of cee7c97, and the third is of e4918c4, on other machines. The other
figures here predate the [adaptive leader timeout](../docs/protocol.md#failure-detection-and-view-change).

| Duration | p50 | p99 | Worst generator's p99 | p99.9 | Longest gap | Round trip under load | Handovers from a slow leader | Other view changes |
|---|---|---|---|---|---|---|---|---|
| 14 minutes | 10.4 ms | 27 ms | 36 ms | 42 ms | 68 ms | 2.8 to 3.3 ms | 3 | 0 |
| 8 minutes | 10.1 ms | 27 ms | 93 ms | 56 ms | 85 ms | 2.4 to 4.3 ms | 4 | 0 |
| 4 minutes | 9.2 ms | 21 ms | 25 ms | 40 ms | 48 ms | 3.6 to 4.1 ms | 0 | 0 |

Latency includes the generators' send lag, whose p99 was about 1 ms for the median one. Because of it, 9 to 13 of the 20
marked their run invalid. From the second minute, replicas had 1.8 to 3.2 GB of memory. Each leader that handed over had
at least twice its successor's round trip. A run of 30 minutes on b92fb47 had 1.6 to 2.0 GB of memory and 4.0 to 4.8 GB of disk on
every replica from its second minute, and no upward trend in latency.

When one of these virtual machines frees 1 GB, its network stops for about 100 ms, two or three times. The first such stall
of a leader's machine can change the leader. Once stalls recur, the followers' timeouts rise, here to medians of 100 to 190 ms.

| At 300,000/s | Cores, Cidrel | Cores, whole machine | Datagrams/s in | Out |
|---|---|---|---|---|
| Leader | 1.8 to 2.0 | 3.3 to 3.9 | 49,000 to 53,000 | 28,000 to 46,000 |
| Follower | 1.3 to 1.8 | 3.1 to 4.0 | 48,000 to 55,000 | 8,000 to 17,000 |
| Proxy, polling | 0.94 | 2.8 | | 6,000 |

| Fault at 300,000/s | Longest gap | Afterwards |
|---|---|---|
| The leader loses power (three runs) | 106, 120, 192 ms | No command fails. These followed the run of 14 minutes, so the timeouts had adapted |
| All five replicas lose power, and start about 1 s later (two runs) | 2.9, 3.3 s | The backlog drains in 3 s |
| 20% of the packets between zones are lost, each way, for 18 s | 0.7 s | About a third of the load commits meanwhile. The backlog drains in 18 s |
| Two followers are paused for 3 s, and the leader is killed a second later (seven times) | 0.5 to 1.3 s | Commits wait for one of the two |
| The same, and the next leader is killed too | 2.5 s | Commits wait for both |
| The leader's zone is cut off for 14 s | 14 s for that zone's clients | The other zones go on committing. Its two replicas take 15 and 22 s to catch up, with a second cut of 3 s meanwhile, during which nothing commits |

A destroyed replica was replaced twice under that load. Each replacement started 13.5 million entries behind:

| Checkpoint and compressed history | Transfer | Afterwards |
|---|---|---|
| 4.9 GB | 40 s, 122 MB/s | Ready 49 s after its start, and current after 70 s |
| 5.0 GB | 59 s, 84 MB/s | Still 6.1 million entries behind when the load ended 15 s later, and gaining about 70,000 a second |

A replica needs about 450 Mbit/s inbound at this rate, and more to catch up. With jumbo frames, set
`network.datagram_bytes = 8800`, which halves the datagrams. `network.polling = "off"` saves most of a
proxy's core on such a network.

## Separate machines before the work on slow followers

Fifteen machines, 300,000 commands/s with `disk`, single runs of about commit caa0dd9.

| Condition | Result |
|---|---|
| No fault, one generator, 6 s | p50 8.5 ms, p99 17 ms |
| `--target quorum-floor` in bursts of 16, three earlier runs | p50 5.2 to 5.4 ms, p99 9.3 to 10 ms |
| Power loss on the leader or on a zone, or a partition | Gaps under 0.25 s at proxies that reached a ready majority |
| Partitions of 2 and 4 s, when the majority needed a lagging replica | No commit until each partition ended |
| Power loss on all five replicas | First commit 1.6 s after the last start, and 2.4 s at some proxies |
| Two followers' disks limited to 60 MiB/s for 44 s | The p50 rose from 11 to 28 ms |
| The leader loses power 1 s after that limit ends | A gap of 5.7 s, then gaps of up to 0.8 s for the remaining 8 s |

After an outage of 3 to 4 s, up to 0.8% of a generator's commands got `OVERLOADED` or `TIMEOUT`. In the run with slow
disks, each generator got 150,000 to 310,000 such replies. A replica wrote 137 MB/s while its log grew, and 82 to
92 MB/s at its retention limit.

**Catch-up under full load was slow.** One lagging replica caught up at 108 MB/s. Two that had been down for 5 s fetched
45 MB/s each, and were not ready for the remaining 28 s of load, which included a power loss on all five. An emptied
replica was not ready until the load ended, 45 s later. The tunnels' own limit was not measured.
