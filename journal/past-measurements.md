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
