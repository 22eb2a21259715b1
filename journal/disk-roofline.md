# The disk's roofline, and background I/O next to the log

**Problem.** `peak` had a p50 of 1.1 to 3.2 ms and a p99 of 9 to 24 ms with `disk` durability, and
0.33 ms and 3.4 ms with `memory`. Five replicas share one virtual disk.

All figures are from a 32-vCPU AMD EPYC virtual machine without other work. Its host was shared, and
that is the largest source of noise: with about 0.1% of steal time `peak` had a p50 of 0.96 ms, with
2% 1.4 ms, and (before the poller below) with 4% 6 ms. Most comparisons are single runs of 1 to 4 s.
Recording block events also slows the path that it observes.

## Unit costs

`benchmarks/disk`, closed loop, direct requests on written space, 0.3 s each:

| Request | Processes x depth | Rate | p50 |
|---|---|---|---|
| Write of 16 KiB | 1 x 1 | 14,400/s | 67 us |
| Write of 4 KiB | 5 x 2 | 58,000/s | 162 us |
| Write of 256 KiB | 5 x 2 | 2,600 MB/s | 1,024 us |
| `fdatasync` alone | 1 x 1; 5 x 1 | 11,500/s; 26,800/s | 79; 174 us |
| Write of 16 KiB, then `fdatasync` | 1 x 1; 5 x 1 | 4,300/s; 14,700/s | 211; 307 us |
| `RWF_DSYNC` write of 16 KiB | 1 x 1; 3 x 1; 5 x 1 | 7,100/s; 12,400/s; 17,200/s | 133; 236; 274 us |
| The same | 5 x 2 | 23,300/s | 397 us |
| `RWF_DSYNC` write of 4; 32; 64 KiB | 5 x 1 | 17,700/s; 15,700/s; 13,100/s | 266; 299; 373 us |

The device behaves like one server: about 16 us a request plus 0.33 us a KiB. In the traces a discard of
6.4 MiB blocked it for 2.3 ms. It has no force unit access, so a durable write is: the write, an
interrupt, a kernel worker, a wait for the cache flush in progress, a flush, an interrupt and the worker
again. Every interrupt and worker runs on the last core.

A background stream of 200 MB/s, in files of 8 MiB, next to five durable writers of 16 KiB:

| Background chunk | New files: p50, p99 | One file, overwritten |
|---|---|---|
| 32 KiB | 324, 827 us (167 MB/s) | 307, 664 us |
| 128 KiB | 315, 1,098 us | 283, 549 us |
| 1 MiB | 260, 1,294 us | 244, 893 us |

## What the replicas issue

A block trace of 2 s of `peak`, before the changes, for five replicas and 300,000 commands/s:

| Source | Requests/s | MB/s | Bytes per command and replica |
|---|---|---|---|
| Write-ahead log, with padding | 8,560 | 277 | 185 |
| History | 1,380 | 180 | 120 |
| Deduplication runs (no merge yet) | 390 | 51 | 34 |
| State files | 220 | 26 | 17 |
| State merges, in another trace: writes; reads | 280; 410 | 37; 52 | 24; 34 |
| New log segments, while the log grows | 140 | 17 | 11 |
| Discards | 40 | 85 | 56 |
| Inode writes | 1,120 | 5 | 3 |
| Cache flushes, merged from 8,570 | 4,660 | | |

The log's 185 bytes are about the mean size of a command, and a flush of 32 KiB pads 2 KiB. About half
of a write is a memo of random 6-bit characters. So compressing the log or trimming its headers could save
only a small part of the 9% of the device's time that its bytes take, and I did not try it.

The inode writes are timestamp updates: one for each log and clock tick. This ext4 has no journal, and
then even `fdatasync` writes the inode before the flush. Those 13% of flushes took 640 us instead of
290. I found no way for a process to avoid that; the `lazytime` mount option should, and was not tried.

**Roofline.** Five logs with nothing else on the disk make a record durable in 320 to 370 us at p50 (the
last row below). With the 240 MB/s that the history and the index need, it is 370 to 460 us. The rest of a
commit, as `memory` durability shows it, is 215 to 330 us, and overlaps the flush only in part. So on this
disk `peak` cannot have a p50 much below 600 to 750 us, and the target of 550 us is out of reach.

## Options

`benchmarks/wal`, five logs of 300,000 records/s of 180 bytes, beside `fio` appending 240 MB/s. Append to
durable, p50 in us, two runs:

| Variant | p50 | Submit |
|---|---|---|
| 2 flushes in flight | 471, 778 | 20 |
| 1 in flight, as in all later rows | 532, 631 | 28 |
| Background chunks of 512 KiB | 565, 614 | 29 |
| **A thread spins on the interrupt's core** | 414, 446 | 25 |
| The same with **`IORING_SETUP_COOP_TASKRUN`** | 365, 455 | 11 |
| No background writes | 422, 438 | 28 |
| No background writes, and the spinning thread | 324, 373 | 22 |

- **The interrupt's core** was idle, and so halted, or ran a compression thread. A poller now holds it
  (`net/interrupt_core_poller.h`). It yields in a loop rather than running at `SCHED_IDLE`, because a
  killed process cannot exit until each of its threads has run. Only keeping other threads off that core
  changed nothing at p50 (2,261 us both ways, on a contended host).
- **Pacing.** All replicas checkpoint at the same log index, and each wrote at up to 400 MB/s and freed
  16 MiB at a time. Now state files are written at 12 MiB/s, runs at 24 MiB/s, and files shrink by 0.4 to
  0.5 MiB a step; a backlog raises each rate. Its only run by itself was on a contended host, and showed nothing.
- **These three together**, within one minute, `ordering = "leader"`: p50 1,228 to 958 us, p90 3,244 to
  1,523, p99 9,044 to 2,588. `light`, some minutes apart: p50 565 to 413 us, p99 2,015 to 1,130.
- **Flushes in flight.** One against two: p50 958 against 958 us and 991 against 942, p99 3.9 against
  2.6 ms and 3.2 against 2.8; `light` 430 against 413 us. One makes the flush shorter and the wait for it
  longer. Three gave `light` 729 us against 565. Two stay.
- **Recycling history segments.** With retention, discards were 255 MB/s, and were part of nearly every
  stall over 3 ms. The next segment now overwrites the trimmed one. With `ordering = "deadline"`, the
  p50 went from 1,097 to 778 us and the p99 from 3.5 to 2.9 ms, but other commits lay between those builds.
  Builds that differed only in this gave 1,163 and 1,294 us without, and 1,261 and 958 us with it; three of
  those four runs met a contended host. So its gain in the cluster is likely but not established.
  A file is not reused while it has a reader or a hard
  link: a block's checksum covers only its offset, so a reader could accept the new content.
- **Not tried:** placing background writes between flushes, since at `peak` some flush is always outstanding.

## When the disk slows down

In a block trace of `soak`, about once a second every request took 2 to 3 ms for some 20 ms, which set the
p99. The replicas' requests before these episodes did not differ from those at other times, and about half
of the long pauses had no discard outstanding, so we take the cause to be the host. During an episode the
logs got less than half of the remaining bandwidth, because background writers kept their pace.

Now a flush that takes three times the usual time suspends bulk I/O for twice its duration, for at most a
quarter of the time (`disk/flush_priority.h`). `peak` with `disk`, four alternating pairs of 20 s:

| | p50, us | p99, ms |
|---|---|---|
| Without | 1,982; 1,425; 1,393; 1,425 | 10.9; 9.0; 4.7; 10.9 |
| With | 1,327; 1,917; 1,229; 1,294 | 3.8; 10.1; 4.0; 5.8 |

The worst run of each row had the most contended host. `soak` showed no gain in the same pairs: its p99 was
7 to 136 ms without, and 6, 28, 524 and 1,527 ms with. The last two had gaps of 120 ms, right after a
preload at a million writes/s. So had two of six runs without this change on another host, and we suspect
a rate limit of the virtual disk.

To bound what recycling state files and runs could gain, one build never removed them. Three pairs of
`soak` were dominated by the same stalls, and showed nothing. In the trace, discards took about 15% of the
device's time; a file system mounted without `discard` issues none. Recycling would let a reader of a retired
run see another run's blocks with valid checksums unless every descriptor is tracked, so we left it at first. It was built later; see
checkpoints.md.

The suspension at first timed each flush a second time, applied only with io_uring, and also delayed new log segments, which
flushes depend on. The log now reports its own times, and its segments are exempt. The effect was not measured by itself.

## Three settings within one run

One run of `peak` drew three settings at random for each 50 ms, the same on all replicas, so slow changes of the host cancel.
These are geometric means of the p50 of each 10 ms, in us. Another process disturbed the tail, so only p50 is given.

| Setting | Values | p50 |
|---|---|---|
| Background write size | 32, 64, **128**, 256, 512 KiB | 1,672; 1,643; 1,662; 1,759; 2,030 |
| Flushes in flight | 1, **2**, 3, 4 | 1,649; 1,639; 1,858; 1,867 |
| Suspension of bulk I/O | off, **on** | 1,750; 1,759 |

The defaults stay.

## Wrong guesses

- That the file system's journal commits delayed flushes. It has no journal.
- That the history's volume was the main term. On a contended host, dropping its writes altogether left the
  p50 at 2.3 ms.
- That 25 spinning vCPUs starve the host's disk thread. One run said so (p50 696 us against 365). Ten
  interleaved runs with 0 to 25 spinning threads all gave 348 to 414 us.
