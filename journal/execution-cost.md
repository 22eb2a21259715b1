# The cost of a write, and what limits throughput

## Problem

`throughput --rate 0` reached 572,000 to 912,000 writes/s on tmpfs, against a target of 2 million. The
one execution thread took 0.9 to 1.5 us a write, and the target leaves it 0.5 us. **The target is not
met**: runs of 4 s gave 1.3 to 1.5 million, and 0.9 to 1.3 million in a later period in which the host
was withholding CPU time. Within that period, with equal settings, the first build reached 0.96 million
between runs of the last at 1.15 and 1.29. An open loop at 1.2 million had a p50 of 565 us and a p99 of
3.8 ms in the first period, and fell behind in the second.

## Roofline

Measured on the reference machine, which has no performance counters:

| Unit cost | |
|---|---|
| Clock | 3.2 GHz, so 0.5 us is 1,600 cycles |
| A dependent load in 1 MB, 8 MB, 128 MB, 1 GB | 23, 156, 202, 326 ns. The shared cache gives almost nothing |
| A prefetched random line in 8 to 128 MB, between other work | 10 to 20 ns |
| The same in 1 GB, in bursts of 1, 4 and 16 or more | 129, 54, 34 ns |

By count, a write touches about 12 random lines (buckets and records of 1.6 accounts and 0.5 holds, a
line in each of 2 to 6 recent tables, 2 or 3 in a filter) and streams 18 more (payload, undo and redo
logs, history, checkpoint buffer, the ID's record). At 10 ns each that is 0.3 us, some of which overlaps
computation. I estimated the computation at 0.25 us, and so expected 0.35 to 0.4 us in all. It is 0.6
us. The best tenth of one run's rounds took 0.44 us, so other load on the host's cores probably explains
much of the gap. One account instead of 10 million saved only about a tenth, in a noisy run.

## Execution

`execution_benchmark DIRECTORY 64 32` runs the pipeline and the storage on the commands of `cidrel
bench`, and reports the thread's CPU time. Its state hash is the same before and after these changes.
Runs differ by 25%, so the candidates took turns on one core; three such sets, in ns a write:

| Step | Sets | Evidence for its parts, from profiles |
|---|---|---|
| Start | 926, 969, 902 | SipHash 140, decoding twice 86, slots and key comparisons 130 |
| SipHash in 8 AVX-512 lanes; decode once; buckets of one line; a prefetch pipeline across batches; inline short copies | 738, 771, 748 | SipHash 75, decoding 34. The other three were not measured apart, and the table's share did not fall |
| No SLP vectorization in `state`; prefetch of the ID log | 699, 749, 743 | GCC reloaded two stored words as one vector: `StateTable::apply` fell from 62 to 38 |
| Prefetch at commit | 697, 748, 693 | Within the noise |

On a quiet machine the first and the last build took 904 and 609 ns a write in batches of 64, and 1,116
and 1,043 ns in single batches of 4, where nothing hides the misses.

Tried without a gain:

- Groups of 8 commands and half the lookahead: 712, 778, 717.
- Prefetching only a key's home bucket: no difference.
- Huge pages for malloc: slower, in one noisy run.
- Dropping the second prefetch of the recent tables, which looked redundant. The component benchmark,
  with 2 tables, showed nothing. In a cluster, with 6, the lookup rose from 8% to 15% of the thread: the
  lines of a burst of hundreds of prefetches are often absent later. Prefetching 4 commands ahead of
  each lookup brought it to 7%.

Not built, with the share of the thread that each would remove:

- Hashing at the proxy, 9%. It adds 34 bytes to each command, and `disk` is limited by bytes.
- Preparing on the ordering thread, 18%. That thread is 65% busy at 1.5 million writes/s, and would
  become the limit. A further thread would have to pass the decoded commands between cores.
- A history that refers to the payloads instead of copying them, about 8%.
- No undo log on followers. It does nothing for the leader.

The profile is flat now, with no function above 7%. Two million writes a second need both a preparing
thread and a commit without copies, and about 0.45 us from what remains.

**A preparing thread** was tried later, as a prototype with a polling thread and a ring of prepared batches. Decoding and
hashing are 21% of the execution thread, and moving them saved 11 to 16%, because the results cross between cores.
Three alternating sets on a busy machine, in ns a write:

| Preparation | Sets |
|---|---|
| On the execution thread | 772, 718, 866 |
| On its own thread, with the hashes prefetched | 711, 612, 749 |
| With the decoded commands prefetched too | 686, 638, 729 |

It was not kept. It costs a polling core on every replica, helps only a backlog of large batches, and leaves the
target's 500 ns out of reach.

## The other limits

**Polling took the cores.** The faster executor gave 859,000/s, no more than before, and was idle 29% of
the time. Eight generator workers, eight proxies and the replicas' loops had reserved the cores, so the
history writers starved and blocked execution. With four proxies and sleeping workers, which the
`throughput` and `overload` profiles now use, the same build gave 1,534,000/s. Six proxies gained
nothing.

**Background work cost more than execution**, on each replica. In cores of four followers, at 1.3 to 1.5
million writes/s, relative to their execution threads:

| Thread | Before | After | Change |
|---|---|---|---|
| Checkpoint | 0.53 | 0.15 | A radix sort of 8-byte keys, after a table of 1,024 entries has dropped repeats |
| Seal | 0.28 | 0.17 | The same sort, instead of scattering 48-byte entries; inline encoding |
| History | 0.74 | 0.68 | zstd parameters (`history.md`). The writer spends what it gains on compressing better |

A table of 32,768 entries in the checkpoint's sort gained almost nothing: at 256 KB it missed the cache.

**First touches of tmpfs.** The guest returns free pages to the host, and touching one again costs 11
us, or 0.5 us for each entry of the history. In the slowest runs (0.9 to 1.2 million/s) that was over
half of the history writer's time, and its backlog blocked execution. With `log.retention_bytes` set, so
that pages are reused, the backlog stayed under half of its limit.

**The disk.** With `disk` durability the result is 531,000/s. Five replicas then write about 1.1 GB/s to
the one device, which takes 1.4 GB/s. A million writes a second need 1.75 GB/s for the write-ahead logs
and the histories alone, so that target needs a second device, or a history that is the write-ahead log.

## Overload, and one hot account

One run each, with `memory` durability. `overload --duration 6` on tmpfs measured a capacity of
1,455,000/s and committed 1,359,000/s, or 93%, of the 2,911,000/s offered. The rest waited, until the
generator's own bound made it abandon commands, so the run counts as invalid. A proxy grew from about 20
MB to at most 107 MB, and the median was normal 285 ms after the backlog had ended. `hot-account` held
300,000/s at a p50 of 219 us.

## Stalls at peak load

I expected commit bursts, seals and page faults. A temporary build logged every step of the leader's
execution thread above 100 us, for 9 s of `peak`. Three took longer than 200 us: commits of 646 and 467
us with one page fault each, and one poll of 676 us. No task completion exceeded 105 us, and no wait for
the mutex 100 us.

But every 1.1 s, once for each checkpoint, the thread got no work for 1.3 to 2.5 ms. At a checkpoint the
ordering thread calls `ReplicaLog::raise_wal_floor`, which read every entry after it: roughly 100,000
cold ones. It now searches a monotonic queue of the retired entries. The scan was found by reading the
code, not in a trace. Later runs had intervals of 1.7 s without a reply slower than 1.5 ms, which the
earlier run never had, but the host disturbed them too much to compare p99.9.

The ordering thread is also woken after each result now, and not after the slice's commits. That should
save a few microseconds, and was not measured by itself.

## Under a backlog, and in the background

Followers that shared cores once fell behind and did not recover. A profile of a follower on an overloaded machine showed what the
benchmark lacked. In a backlog, commands queue on their connections, so nearly every command is a stream segment of its own. Two
unprefetched misses in the stream table were then 13% of the execution thread, and the cache of read replies another 5%. So execution
became slower exactly when it was behind.

Times of `execution_benchmark` varied by 25% between runs, even on an otherwise idle machine. These are therefore shares of the thread's
samples, in two sets of simultaneous runs. The first two rows have 20,000 streams.

| Change | Functions | Before | After | Kept |
|---|---|---|---|---|
| Prefetch each segment's slot, then its record | The stream table, and the prefetch loops | 21.2, 18.9% | 4.2, 4.7% | Yes |
| Prefetch the cache's bucket and its next evictions | The cache, `malloc` and `memmove` | 13.0, 14.7% | 11.0, 9.5% | Yes |
| Recycle the entries' buffers of effects | `malloc` and `memmove` | 1.9, 2.3% | 1.5, 1.1% | No: under 1% |
| Prefetch the filter's groups before hashing the commands | The filter lookup | 6.9, 7.6% | 7.6, 8.1% | No |

Background threads together take more than execution. In the benchmark, for 100 samples of execution, they had 53 for the history when it
is compressed, 24 for checkpoints, 20 for filters, 15 for state merges and 13 for seals. Two changes reduce that. One merge of the
index is gone ([deduplication-index.md](deduplication-index.md#moving-runs-instead-of-the-first-merge)). And state files have other zstd
parameters, chosen on 40 MB of the blocks of `peak`:

| Hash table, least match | Size | ns a byte to compress | To decompress |
|---|---|---|---|
| Level 1 | 41.0% | 3.5 | 1.1 |
| **1,024 entries, 5 bytes** | 39.9% | 2.7 | 1.1 |
| 1,024 entries, 4 bytes, no entropy coding of literals | 39.7% | 2.3 | 0.8 |

The last row suits the benchmark's account names, which share a prefix. Random hexadecimal names would not shrink at all with it.

The preparing thread stays unbuilt. It moves work and adds some, so it cannot help followers that are short of cores, nor `throughput`
with `disk`, which the device limits. Alone on its disk and 8 cores, one replica took 600,000 writes/s with a p99 of 7.3 ms.

## A preparing thread for backlogs

The thread now exists, as an ordinary task runner. It decodes, hashes and probes a snapshot of the filters, but only for
a backlog of 128 KiB or more. So it needs no polling core, and execution never waits for it.

By a profile, preparation is 20% of the execution thread and the filters 8%. The rest is at least 0.33 us a write, so
3 million writes a second is about the roofline of this design. **The gain is not established.** On a busy machine,
`execution_benchmark` took 582 and 523 ns a write without the thread, and 430 and 586 ns with it. The state hash is
unchanged. A profile then showed misses on the other core's arrays and failed store forwarding. The prefetches and copies
that were changed for those have not been measured.

A restore now replays up to 64 writes in one entry, and runs background work on threads. One run on tmpfs replayed 611,000
writes a second, against 198,000 in an earlier measurement.

A later pair of runs, on a machine with a load of 34, took 621 ns a write without a backlog and 501 ns with one; further runs with a
backlog took 622 and 682 ns. In a backlog the preparing thread has a third as many samples as execution. What remains there is
flat: the largest function has 7%, and the table's lookups mostly wait for lines that were prefetched. About 7% is the kernel.
Two failed store forwardings are visible and unfixed, in `RecentTable::insert` and `History::set_request_hash`, at 1 to 2% each.
The lookup of each new ID among the pins, 4%, could be skipped only without a retention limit and without any discarded ID.
