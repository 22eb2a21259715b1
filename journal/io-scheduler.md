# One scheduler for the disk

## Problem

Background I/O had a dozen rate constants, four formulas that raised a rate with a backlog, and a suspension while flushes
were slow. The rates were tuned on one disk. On a disk of 60 MiB/s they alone exceeded the bandwidth, and the suspension took
a disk that stayed slow for normal. A backlog then raised the rates, exactly when the log needed the disk.

## Options

| Option | Verdict |
|---|---|
| The kernel's I/O priorities | They need BFQ or mq-deadline, and do not reach a queue in the hypervisor or a cloud volume. Not built |
| Fit latency, bandwidth and operation rate, and issue tokens | A cloud volume shows its limits only once they are exceeded, so the fit needs probing, and is a controller that can misbehave. Not built |
| A queue of requests, served between flushes | At peak some flush is always outstanding. Not built |
| A share of the disk's time | Chosen. A request that took d is followed by a pause up to d / share. The duration already contains all three limits and the queue, and there is no estimate to converge |

A share alone would let checkpoints fall behind on a slower disk or at a higher load. So each kind of work reports its backlog as a
fraction f of a limit, and gets share^(1 - f). It settles at the lowest share that keeps up.

The priority belongs to the thread, and the file applies it. The old design passed a pacing argument through some forty
signatures, and a forgotten one was silently unpaced: filter updates and the reads of index merges were.

On a follower whose log is 4 MiB behind, backlogs do not count. On the leader they do, because a pause of its execution stops
every commit, while a slower log only makes it one vote of five.

Every priority at first counted as active for 100 ms after a request. A finished checkpoint then slowed the archive on an idle disk,
until other replicas took over and uploaded the same entries. Only the log keeps that timeout.

The log's own new segments keep one fixed pause between chunks, because no backlog may ever delay them.

Syncs are not charged. They are few, and their time is mostly a wait for other requests.

## Bytes written

State files are now compressed with zstd at level 1.

| State | Before | After |
|---|---|---|
| 10 million accounts and as many holds, with equal amounts | 1,317 MiB | 523 MiB |
| 10 million accounts and 2 million writes of `peak` | about 36 bytes an account, by arithmetic | 9 bytes an account |

Deduplication runs stay at 41 to 44 bytes an ID in each tier, about 10 MB/s at peak. 24 of those bytes are hashes. By arithmetic:

| Option | Gain | Why not |
|---|---|---|
| Differences of keys and positions, and 44-bit prefixes | 12% | A damaged run is repaired by writing it again with the same digest, so the writer would need both formats for good |
| Merges of 32 runs | One write of four, with a day's window | A day then ends in the third tier, with 15 times the false positives and 90 runs in one filter |
| Four times the checkpoint interval | Up to one write of four | A restart replays four times as much |

## Measurements

`peak` with `disk` for 14 s, right after a preload of 10 million accounts; five replicas on one disk of a quiet 32-vCPU machine;
three alternating pairs. The scheduler and the compression were measured only together, and the history still had its own pacing.

| | p50, us | p99, ms | p99.9, ms |
|---|---|---|---|
| Fixed rates | 1,884; 1,688; 1,720 | 10.1; 186.6; 12.7 | 26.0; 272.6; 25.4 |
| Scheduler | 1,196; 1,024; 1,163 | 3.9; 3.8; 6.2 | 10.1; 10.9; 12.7 |

`state_benchmark --gate` could not show the cost of background work. Its one thread generates, executes and flushes, and had a p99 of 42 to
72 ms in both phases, without any gap over 6 ms. So that thread was saturated.

`cidrel_gated` with one replica at `peak` could. Background work raised p50 by 0 to 2%, p99 by 14, 6 and 25%, and p99.9 by 22, 9 and
87%. So the target of 20% at p99.9 was met in one run of three. The active phase was steady at 2.3 to 2.8 ms, and the control varied.

With the history scheduled and written once, and with the protocol's changes of the same release, five replicas on one disk had a p50 of
1,163, 909 and 844 us and a p99 of 10.6, 2.3 and 2.1 ms, in runs of 12 s without a preload. The first run had steal time. The
target of 550 us is missed; disk-roofline.md puts this disk's limit for five logs at 600 to 750 us. One replica alone had 381 to 414 us, and
0.9 to 1.1 ms.

The shares were computed from the old rates and a request of 200 us, and not tuned.

### On 8 cores

The same comparison on a machine with 8 cores and its own disk, which also ran two proxies and the generator (200 connections, bursts of 8):

| Variant | p99.9 with and without background work, ms | Increase |
|---|---|---|
| Defaults, three runs | 7.1 and 3.8; 7.0 and 3.9; 6.3 and 3.0 | 85, 80, 110% |
| Nothing suspended, as a control | 6.7 and 5.8 | 15% |
| Background threads at `SCHED_IDLE` | 7.4 and 5.8 | 28% |
| Background threads with time slices of 100 us | 6.8 and 5.7 | 18% |
| No polling; also with `SCHED_IDLE` | 8.7 and 10.6; 7.5 and 3.8 | -18%, 99% |

**The target of 20% is missed.** No variant lowered the figure with background work; the better ratios come from worse controls. So none was
kept, and the cause is not established. The floor is not zero either: background work issues some hundred requests a second, so well over
one flush in a thousand waits behind one, and p99.9 contains at least one such request, about 0.2 ms, or one sync of a file.

## Threads

The eight threads that only built filters at start-up are gone, as are the loader's own. The other runners stay. A runner
is a queue whose order its owner relies on, and a merge holds its thread for minutes, so a pool would need nearly as many threads,
and more code.

A second look for runners to merge found none that would save more than a line. The checkpoint, seal and history writers run in
parallel on purpose. A repair and a rebuild can block for minutes, while the table load that waits for them holds another runner. The
archive, transfer and lookup runners exist to keep several requests in flight. And a runner's priority is what the scheduler acts on.
