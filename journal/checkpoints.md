# Incremental checkpoints, and a full disk

## Problem

A checkpoint is due every 64 MB of log, about once a second at peak, and the state may be 14 GB.

## Options

Only the last was built; the others were rejected by reasoning, not measured.

| Option | Objection |
|---|---|
| `fork()` | Copies page tables on the ordering thread, and then copies 2 MB for each first write to a huge page. |
| Dirty bits and a background scan of the live table | The table holds speculative values, and the scan races with writes. |
| A second table on a background thread | Twice the memory. |
| Append committed mutations to a buffer; sort, write and merge in the background | The state on disk is up to twice its size, and a restart reads all of it. |

The table, the undo log, the buffer and the files share one record encoding, so a commit is one
`memcpy`. Files are sorted by the table's own hash. A restart merges them and fills one segment after
another, within the cache: 1.8 to 4.3 s for 10 million accounts after 12 to 16 million further
writes, on a machine with a load average of 24 to 80 on 32 cores. The first commit usually came
within another second, but in two runs only after 6.2 and 10.7 s in all: the deduplication index
loads afterwards, on threads of low priority.

With files that share no key, the merge policy rewrites each byte at most 8 times over 20,000
checkpoints and keeps at most 24 files; `MergePlanTest` asserts both.

## The reserve was not a reserve

I assumed that refusing writes at a threshold of free space was enough, and unit tests on the
simulated disk agreed. On a real 1 GiB tmpfs, retries with 64 KiB payloads wedged the replica a
second after `NOSPACE` began. Retries and reads pass through the write-ahead log, which kept
creating spare segments until no byte was left. The history and the manifest could then not be
written, so the log was never released.

Triggering checkpoints at an eighth of the reserve was not enough by itself: it only narrows a race.
The fix is that the log does not create a segment that would leave less than half of the reserve,
and holds back payloads instead. `test_no_space.py` now passes 2 GiB of retries through that disk.

## A restored cluster starts at index 1

The natural choice, a checkpoint at index 0 with a position above 0, is unsafe: a replica that later
loses its disk is also at index 0, so it would replay the new log onto an empty state instead of
fetching the restored one. `test_backup.py` wipes a replica after a restore for this reason.

## 200 million records, and restarts

The first run with 100 million accounts and 100 million open holds showed waits of 10.6 s, at a load
average of 70 to 180. On a machine without other work, the longest wait in 20 s was 6.9 ms, with a
checkpoint a second and a merge. So those waits were probably lack of CPU time. The run did show two
faults:

- A merge kept the rate that it started with, so the files behind a long merge were unbounded. The rate now
  follows their count while it runs.
- Merging scanned every file's cursor for each record, and that state had 71 files. A heap replaced the scan.

In a profile of a restart with 10 million accounts, clearing new pages was the largest item, at about 1.6 s
of CPU time. Four threads now populate the table's chunks ahead of the loader. With the heap and those
threads, the large state opens in 54 s, against 120 s on the loaded machine; I have no figure for either
change by itself. A follower killed at `peak` with 10 million accounts answered after 3.2 s, had executed
its own log after 4.3 s, and had caught up with the load after 8.3 s.

I did not load the table in the background while the replica votes, as a state transfer does. It would hide
the load, but damage would then be found after the replica had voted, and an election could choose a leader
that cannot execute for a minute.

The effect of checkpoints on p99.9 is not established. The control, a checkpoint interval longer than the
run, makes the write-ahead log and the buffers grow instead of being recycled, and both control runs met a
contended host: their p99.9 was 18 and 23 ms, against 6.0 and 2.4 ms with checkpoints.

## The cost of background work, within one run

Separate control runs differed by more than the effect. Three designs, the first two on paper:

| Design | Objection |
|---|---|
| Classify intervals by whether a background thread ran | A merge is nearly always running, and a stalled disk makes its threads look idle. |
| Stop those threads from outside | A stopped thread may hold a lock, or be a waiter that a broadcast waits for. |
| **Make their tasks and pauses wait for a third of each 900 ms** | Chosen. It concentrates the work by up to half, and so overstates the cost. |

The gate is a `TaskRunner` decorator, which the linker puts into a second binary, so the product has no switch.
Quantiles of the cluster come from the timeline's p50, p99 and maximum of each 10 ms. Linear interpolation
overestimated the run's exact p99.9 by 13 and 17%; exponential interpolation underestimates it by 7 and 22%.

| Active / suspended, 27 s | p50, us | p99, ms | p99.9, ms |
|---|---|---|---|
| Five replicas, `memory` | 187 / 185 | 0.44 / 0.49 | 1.8 / 5.6 |
| Five replicas, `disk` | 1,189 / 714 | 8.5 / 4.4 | 16.5 / 7.6 |
| 200 million records, until executed; two runs | 10 / 10, 9 / 9 | 0.22 / 0.37, 0.19 / 0.17 | 0.9 / 1.4, 1.3 / 0.5 |
| The same, until durable; the second run | 191 / 158 | 0.58 / 0.42 | 3.0 / 5.7 |

The design cancels slow changes, but not rare stalls: the slowest 0.1% of 7 s are 7 ms, which is one stall. With
`memory`, the timeline had three stalls of 10 ms or so, and two began while the work was suspended. So ratios below 1 mean
only that other causes dominate, and p50 and p99 are the better evidence.

With `disk` the effect is real, in even and odd periods alike (p99.9 1.8 and 2.6 times). Latency is raised evenly
through the active phase, and not at a checkpoint's start or end, so it is load on the device and not one slow step.
By the replicas' counters, the work adds about 300 MB/s and its discards to the 450 MB/s of logs and history. By the unit
costs in disk-roofline.md that takes the device from about 36% to 55% busy, and there a stream of 200 MB/s into new files
already doubled the p99 of five durable writers. One replica on the same disk sees a fifth of the stream, and its p50 rose by 21%.

A second `disk` run, after bulk I/O had begun to yield to slow flushes, gave 1,136 / 631 us at p50. Its even periods had a p99.9
of 9.9 / 2.7 ms. Its odd ones had 273 / 3.2 ms, from stalls at 25 and 30 s, with a gap of 55 ms and no view change. I did not
find their cause. An ungated run on the earlier build also had a gap of 90 ms. So the limits of 20% and 10 ms are missed with
five replicas on one disk. The next section reduces that work.

The first durable measurement of the large state had a p99 of 6.0 / 1.8 ms. My loop spun without yielding, and nothing
polled the interrupt's core; the table has the run with both corrected.

## Less background I/O

I traced the background threads' block requests for 32 s of `peak` with `disk`, and regressed the p50 and p99 of each 10 ms on
their counts. The sources are correlated, so only the large terms are reliable. Rates are for five replicas.

| Source | Requests/s | MB/s | Added to p50, us | Added to p99, us |
|---|---|---|---|---|
| Discards of removed files | 160 | 55 | 140 | 564 |
| Deduplication seals | 412 | 53 | 58 | 188 |
| State merges, reads and writes | 549 | 71 | 58 | 231 |
| Index merges, reads and writes | 519 | 68 | 53 | 160 |
| State files | 206 | 25 | 44 | 82 |
| Filter updates, with their CPU time | 151 | 10 | 29 | 255 |
| Constant | | | 931 | 1,584 |

A discard of 0.35 MB cost as much as six writes of 128 KiB. Each of these rows adds one change, in one run of 40 s:

| Change | Order | Steal, s | p50, us | p99, ms | p99.9, ms | Longest gap, ms |
|---|---|---|---|---|---|---|
| None | 1 | 0.57 | 1,262 | 6.2 | 16.1 | 16.0 |
| Retired files are overwritten | 3 | 0.45 | 1,098 | 4.2 | 10.4 | 11.8 |
| State merges of 16 files, not 4 | 4 | 0.20 | 909 | 3.5 | 5.3 | 5.2 |
| Index merges spread out | 2 | 0.20 | 909 | 2.5 | 4.4 | 4.1 |

The better runs also had less steal time, so the table may overstate the gains. The request counts do not depend on the host.

- **Overwriting** (`disk/spare_file_pool.h`) left about 5 discards a second, mostly replaced manifests. It needed no salt in
  the checksums: the index retires a run only after its last reader, merges and transfers hold pins, and the scrubber checks the
  digest of the whole file. It costs disk space, 0.7 GB next to a checkpoint of 0.9 GB with 10 million accounts. No run was long
  enough to show the reuse of the index's larger tiers.
- **The wider merge** took state merges from 71 to 45 MB/s. In the worst case a byte is rewritten 3.7 times instead of up to 8,
  and there are up to 47 files instead of 24. A restart with 10 million accounts answered after 2.1 s, with the read-ahead of
  state-transfer.md.
- **An index merge** ran at 32 MiB/s and doubled that after 4 of the 16 checkpoints that it may take. The p50 of those seconds was
  1.3 to 1.8 ms, against 0.75. It now starts at 16 MiB/s, and no second exceeded 1.13 ms. That run first doubled the rate at 28
  runs. The committed rule doubles it at 26, 28 and 30, so that the pauses still end at 32.

Not adopted:

- Discards of 1.4 MB instead of 0.35 added 55 us to p50 instead of 140. Overwriting left few to enlarge.
- Other write sizes, and more flushes in flight; see disk-roofline.md.
- A longer checkpoint interval was not measured. It could reduce only the two rows of the state, and a restart would replay more.

**The target is still missed.** With the gate and 200 MB of history, active / suspended:

| Build | Steal, s | p50, us | p99.9, ms |
|---|---|---|---|
| Before | 3.8 | 1,675 / 907 | 29.9 / 9.0 |
| After | 0.1 | 1,166 / 800 | 21.1 / 4.0 |
| After, traced | 3.3 | 2,159 / 1,157 | 23.9 / 11.4 |

These runs show no gain in the ratio. The trace had 105 discards a second from the history: with that retention, a full and a
partial segment alternate, and its one spare file rarely fits. A trial with the pool, two segments of capacity and the size of
the second-last segment as the estimate left 21. Its latency is unknown, because that run had 9.5 s of steal time.

The roofline is the bytes that must be written. Seals, state files and one merge of each ID are about 185 MB/s next to 445 MB/s of
logs and history. By the first table they add about a fifth to p50 and a third to p99, so 20% at p99.9 is unlikely with five
replicas on this disk.

I first took stalls of 50 to 250 ms for page faults in the hypervisor. A profile of one such run showed another benchmark's threads
on the reserved cores.

## Lost writes in recycled files

An independent review found that recycling had weakened the checksums. A block's checksum covered only its payload and offset, and runs of equal
records have equal offsets. So if the disk lost a write, a lookup could accept a block of the file's previous content and miss a request ID. In a new
file that block had read as zeros.

| Option | Verdict |
|---|---|
| Compare a block's first key with the run's index | No format change, but it leaves history segments exposed. Not built. |
| A random salt for each file | Replicas' files would differ, and repair and transfer rely on equal ones. Not built. |
| The first block's checksum as the salt | Chosen. A copy can still be verified as it arrives. |

Two state files can share a first block, but their load is checked against the table's hash.

The first version put the salt inside the trailer's checksum. That changed the extent by which another layout is recognized, so a directory of the
previous build looked damaged, and its replicas deleted their checkpoints. The same review caught it. The salt now precedes those 40 bytes, and a test pins them.
