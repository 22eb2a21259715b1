# A growing log

**Problem.** Without a retention limit, a replica copied each command from the write-ahead log to the history. Execution paused
when that copy fell behind, and its writes delayed flushes. But a flush is fast only on blocks that were written before, so a log
that keeps its segments must either prefill them or flush more slowly.

## Options

A throwaway program ran five logs of 52 MB/s on one virtual disk (ext4 without a journal), with two `RWF_DSYNC` writes in flight
each. It switched variants every 60 ms, because other work shared the 32 vCPUs. Each table is one run, and gives the median from
append to durable, in us.

| Log | p50 |
|---|---|
| Recycled, no other writes | 349 |
| Recycled, beside a copy in writes of 128 KiB (36 MB/s requested, about 25 reached) | 386 |
| Prefilled at 55 MB/s in writes of 128 KiB; 512 KiB; 2 MiB | 448; 398; 372, with a p99 over twice as high |
| Unwritten extents, two flushes in flight; one | 647; 588 |

| Background writes of each replica | Small pages | Huge pages |
|---|---|---|
| None: the roofline | 297 | 292 |
| 75 MB/s (prefilling and checkpoints), in 128 KiB | 391 | 361 |
| The same in 256 KiB | | 334 |
| The same in **512 KiB** | 340 | **315** |
| The same in 1 MiB | | 310, but a p90 of 631 against 545 |
| 55 MB/s (a compressed copy and checkpoints), in 512 KiB | | 306 |
| 20 MB/s (checkpoints), in 512 KiB | | 299 |

**Choice.** The shape of a request matters more than the bytes. The history refers to the log, and segments are prefilled while
flushes are small. A copy would gain 9 us, but execution can wait for it; it remains as `log.always_compress`. Unwritten extents
remain as `wal.prefill = false`, and are used whenever prefilling falls behind or flushes are large.

Zeros must still mean damage, so a flush to such a segment writes its later blocks and an empty block first, and its first block
afterwards. The tables do not include that second step.

## In a cluster

`cidrel bench --profile throughput --rate 300000 --balance-share 0.2 --check off`, one short run each. A follower wrote, in MB/s:

| | Total | Log | Prefilling | History | Runs and state files |
|---|---|---|---|---|---|
| Before | 128 | 54 | 12 | 47 | 16 |
| After | 131 | 54 | 59 | 3 | 15 |

So **a growing log misses the target of 85 MB/s.** The second run had a p50 of 795 us and a p99 of 5.8 ms. The first was overloaded,
on a busier machine, so the latencies cannot be compared. `customer` was not measured.

## On a quiet host

Three runs each. The first column is a build that copies the history, and also has another admission control.

| | Copying | References |
|---|---|---|
| `customer`, p50 / p99 in us | 4,162 / 45,613 (with steal time); 1,819 / 3,703; 1,917 / 4,391 | 3,768 / 24,904 (with steal time); 2,048 / 9,830; 1,819 / 12,714 |
| `stranded-leader`, p50 | 1.6 s; 6.5 ms; 4.1 ms | 11.4; 4.3; 3.6 ms |
| The same, execution blocked by the history | 6 to 15 s | 0 |

So references end the stalls, but **did not lower the median, and tripled the p99.** In that build the history writer always had the
CPU priority of execution, and it encodes a whole segment in one burst. That was the suspected cause.

30149d7f gave the writer a low priority until half of its buffer was used, and a second thread from then on. In three runs of 25 s its
p99 was 13, 21 and 178 ms (the last with steal time). With `log.always_compress`, which removes references and prefilling, it was 7.5, 12
and 16 ms. So the priority is not the cause, and references are at most a part of it. That commit was reverted.

## The p99 against release 0.3.0

Checked runs of `customer` had a p99 of 13 to 21 ms against 5 to 9 ms, and some ended in `OVERLOADED`. An experimental build of cd7ae363
switched off each suspected change by itself. The runs were `cidrel bench --profile customer --warmup 8 --duration 20 --check off`,
interleaved on one host. Steal time was at most 0.03 cores, except 0.14 and 0.19 in the runs marked with *. Four runs had `perf` attached.

| Variant | p50 / p99 / p99.9 of each run, ms |
|---|---|
| 0.3.0 | 2.1 / 6.4 / 11\*; 2.0 / 4.0 / 5.4; 1.7 / 3.4 / 11 |
| Defaults | 1.9 / 3.8 / 35; 1.8 / 5.0 / 16; 1.9 / 4.0 / 6.8 |
| No early or aged retries | 1.7 / 4.7 / 28; 1.7 / 3.3 / 6.0 |
| Prefilling in writes of 128 KiB | 1.7 / 3.6 / 6.0; 1.7 / 3.8 / 12 |
| `log.retention_bytes = 500000000` | 1.5 / 3.2 / 4.9 |
| `log.always_compress` | 1.6 / 5.0 / 38 |
| The history writer and all low-priority threads at `SCHED_IDLE` | 1.7 / 3.3 / 4.9; 1.7 / 3.4 / 7.0 |
| A passive follower that polls | 1.7 / 3.8 / 26 |
| A pool of a fixed size | 1.5 / 3.1 / 4.3 |
| Both of those | 2.0 / 7.5 / 14\*; 1.6 / 3.6 / 12 |
| A fixed pool with two cores fewer | 1.8 / 4.3 / 7.5; 1.7 / 5.3 / 57 |

**The regression of the p99 did not reproduce.** No run had an error or blocked execution. No variant differs from the defaults by more
than the runs differ among themselves, so nothing was changed. The p99.9 may be worse than in 0.3.0.

- **The disk did not cause the slow intervals.** In the 10 ms intervals whose p99 was over twice the usual one, the median and the
  longest block request took about as long as in the others (0.1 and 0.5 to 0.7 ms), and prefilling wrote less. The checkpoint threads
  used 0.1 to 0.2 cores more there.
- **The host has about one idle core of 32.** So a small loss of CPU time can overload it. The checked runs with `OVERLOADED` had 0.06 to 1.2
  cores of steal time. Two runs with 4 to 6 cores had a p50 of 14 and 16 s, with and without the check.
- **Not separated:** the check's recorder, which shares the background cores, and work that starts late. In three checked runs the
  latency began to rise about 22 s after the start of the load, and the unchecked ones above lasted only 28 s.

The next candidate is `SCHED_IDLE`, whose two runs were among the best. It needs a test under overload, because execution can wait for
those threads.

## Wrong guesses

- That prefilling delays flushes through a shared inode block: 449 us with adjacent inodes, 448 with distant ones.
- That a plain write linked to `fdatasync` of a clean file would gain the inode write: 373 us against 292.
- That any backlog should suspend prefilling. The scenario of a disk that is limited by its latency then failed.
- That a fixed flush size of 128 KiB marks a disk without spare bandwidth. With smaller flush limits it never did, and slow followers
  lost a quarter of their disks' time. The threshold is now halfway between the smallest and the largest flush.
