# The deduplication index

All timings are from a 32-vCPU machine that other builds and tests kept at a load average of 27 to
90, with files on tmpfs. They are noisy and pessimistic; sizes and counts are exact.
`benchmarks/dedup` repeats them.

## The problem

A day at peak is 26 billion IDs, with a budget of 3 bytes of memory each. Nearly every lookup is a
miss. Execution is in total order, so each disk read, true or false, can stall all later commands.
Five replicas share a disk with their write-ahead logs, so write amplification must be low. Low write
amplification means tiered merging and so dozens of runs, while cheap lookups want few runs.

## Filter options (worked out on paper, except the chosen one)

| Option | Cache lines per miss | Why not |
|---|---|---|
| A blocked Bloom or binary fuse filter per run | 1 or 3 per run, with 30 to 60 runs | Cost and false positives add up over the runs. |
| Bit-sliced Bloom filters (BufferHash) | One per hash function, about 14 | Needs runs of equal size, and 1.44 times the minimum of bits. |
| One filter without run tags | 1 to 3 | A hit must then read a block of every run. |
| A ribbon or fuse retrieval structure holding the run | 2 or 3 | Cannot be updated without reading all keys again. |
| One-line buckets with overflow to a second level | 1 | About 4.4 bits of overhead per key, and a fixed geometry. |
| Elias-Fano with unary counts | 2 | The smallest (2.6 bits of overhead), but needs a select over 480 bits for each tier. Adopted later: see "Resident memory". |
| **A static quotient filter per tier, 4-bit counts, run tags** | 2 per tier | Chosen: 3.4 bits of overhead, and the rank is one multiplication. |

The filter stores a fixed-length key prefix, so it can be decoded and rebuilt from itself plus the
new run's prefixes. The tag costs nothing in principle: it takes exactly the bits by which a per-run
filter would have to grow to keep the summed false-positive rate. Rebuilding shard by shard avoids
holding two copies of 76 GB. The price is CPU: each seal rebuilds the first tier, and filter threads
took about 380 ns per ID in a profile of the 50-million run, which is 11% of a core at 300,000/s.

## RocksDB behind a filter

A throwaway program (RocksDB 7.8.3, no compression, 8 KiB blocks, no Bloom filters or block cache,
4 background jobs) sorted 280,000 records at a time, wrote them with `SstFileWriter` and ingested
them, up to 50 million. Its values were 22 bytes.

| | Disk per ID | Written per ID | Background CPU per ID | Block reads: oldest ID | False positive |
|---|---|---|---|---|---|
| Universal compaction, trigger 16 | 47.1 B | 127 B | 1,109 ns | 5.0 | 5.0 |
| Leveled, defaults | 46.9 B | 164 B | 1,561 ns | 1.7 | 5.0 |
| This index | 43.9 B | 87 B | not totalled | 1 | 1 |

So ingestion is fast enough, unlike `Put` and `Get`. It lost because the filter, which is the hard
part, would still be ours but could not name the file; its files are not under the checkpoint's
manifest, the transfer or the scrubber; and its threads cannot run in the deterministic simulator.
Neither configuration was tuned further.

## What each change gained (50 million IDs)

| Change | Before | After |
|---|---|---|
| A prefetch without a match lets execution skip the second probe; the insert's line is prefetched; prefetches are kept from GCC's dead-code elimination (one step, and disk to tmpfs) | 173 ns per ID | 138 to 155 ns |
| Without a spare table, allocate one of 1/16 the size | longest batch 82 ms, in two runs | 8.7 ms, probably preemption |
| Prefetch replies while writing a sorted run | 53,000 profile samples | 20,000 |
| Decode the old filter without a loop per bucket | 41,000 samples, with other inlined work | 28,000 |

## Wrong guesses and failures

- A waiting `prepare_lookups` probed its whole batch at every poll. That is quadratic in the count of
  pending reads, and a test with 40,000 keys timed out. It now watches one pending key.
- I assumed that a merge rate multiplied by up to 64 would always keep up. On the loaded machine the
  directory held 362 files, most of them first-tier runs, while the merge thread used 12% of a core:
  each short pause cost a scheduling delay. Merges that lag far now do not pause, and five
  samples of the count of runs were between 48 and 72.
- I expected the index's own accounting to be the resident size. At 500 million IDs it counted 3.02
  bytes per ID and the process had 3.50. About 100 MB was retained by malloc arenas, and part of the
  rest was rounding to huge pages, so shards were doubled in size; the effect of that was not
  measured. One prefix bit less would save
  0.125 bytes and double the false positives; I kept the bit.
- With batches of one command there is nothing to overlap, and an ID costs about 600 ns, mostly two
  dependent cache and TLB misses. That is paid on arrival, during the hold. Spreading the probe over
  later calls would hide it, but would start disk reads later, so it was not built.

## Retries of old IDs

The read starts on arrival, but waking a thread and reading can outlast a hold of 100 us. At 300,000
commands/s with 50 million IDs, in two runs on tmpfs, the index delayed new IDs at p99 by 52 and 57 us
without retries, and by 680 and 2,850 us with 10,000 old retries a second. Ordering those retries
500 us later did not help on this machine (811 and 2,654 us); 5 ms later did (81 and 95 us). On the
shared disk, one run had 89 us without retries and 13 ms with them. So the index alone cannot keep
retries from moving the p99 of others. In a whole cluster it was far worse: with `oldest-retries` in
memory mode, on a quiet machine, the median of all commands went from 0.45 ms to 797 ms. Five replicas
each made 10,000 direct reads a second on one disk, in the order of execution.

I first meant to order such a batch later. The options, all but the last on paper:

| Option | Why not |
|---|---|
| The leader orders a batch later while one of its keys is read | At 40,000 batches a second, a quarter of them hold an old retry, so a fifth of all other commands wait too. |
| The leader refuses the batch, and the proxy splits it | The same batches pay a round trip, and the ordering thread has to probe the filters. |
| Assume that a filter match is a retry, go on, and roll back if not | Later results contain positions, so none can be released before the read ends. |
| The leader records in the log which commands it skipped | A fast commit does not cover that record. A new leader would execute a false positive, and shift acknowledged positions. |
| Faster reads | Every replica still reads, and the disk's tail is milliseconds. |
| Collisions with a prefix length that grows with the record's age | Fewer deferrals at 26 billion IDs, but runs straddle the age limits, and each such match needs a read. |
| **Define a collision of 44 bits as part of execution** | Chosen. |

The obstacle was determinism: a filter match is almost surely a retry, which has no effect, but
replicas must agree on the rare false positive. The filters store exact prefixes, though. If all of
them, and the recent tables, can be queried at one length, then "some ID has this prefix" depends on the
log alone. A false positive becomes a rule, which every replica evaluates without a read. The reply
to a command without effect may differ between replicas, so only the leader reads.

Three details came from reasoning about a batch's second copy and about pipelines:

- A deferred command may have been executed by an earlier copy of its batch. So it expires with
  `TIMEOUT`, never `OVERLOADED`, and its later batches carry its first batch's known position.
- Only a connection's last command in a batch is deferrable. Skipping the rest of a pipeline after a
  collision would be deterministic too, but would cost a round for every recent retry. Not built.
- My first version let a resubmitted command be followed by its connection's next one. It then lost
  its mark. That, I believe, is why a follower made 650 reads in a run that should have had none.

The prefix was 40, 43 and 45 bits in the first three tiers, and is now 44 in all of them. That saves a
bit per ID at 500 million and costs one at 50 million (3.18 to 3.31 bytes).

The first version passed one run and collapsed in the next two, with a p99 of 1.6 and 2.2 s. Latency
grew steadily from one moment on, and a follower made 17,000 and 34,000 reads. I saw two feedback
loops, and removed both at once, so I do not know which one started it:

- After any hiccup, commands queue on a connection and share a batch. All but the last can stall
  execution, which queues more. Short queues are now separated for 250 ms after a deferral.
- After 12 deferrals a command gave up its mark, for liveness. On a slow disk that made all five
  replicas read. I removed the limit, which was wrong: with more deferred commands than the cache has
  entries, each outcome was evicted before its command returned, and a scenario made no progress. The
  limit was then 64, about 2 s, until the reservations below replaced it.

| Version, memory mode | p50 of other writes | p99 | Reads on a follower |
|---|---|---|---|
| Reads in the order of execution | 814 ms | 2,986 ms | 53,302 |
| Deferral, and cached tables | 211 us | 10.6 ms | 650 |
| A resubmitted command keeps its mark; longer runs | 438 us, 524 ms | 1,560 ms, 2,248 ms | 17,099, 33,588 |
| Without the two feedback loops | 223 us, 219 us | 6.5 ms, 0.6 ms | 33, 31 |
| No old retries | 195 to 274 us | 0.5 to 18 ms | 0 |

In disk mode p99 went from 11.9 to 14.8 ms, in one run each, against a target of 20%. The reads are
12 KiB after alignment, so they add 120 MB/s and 10,000 operations a second to a disk that is
saturated already. Aligned blocks of 4 KiB would cut the bytes to a third, for 0.08 bytes of memory per ID;
that was not tried.

Alternating within one run, with new IDs as the control, showed more than that pair: p99 6.9 against 4.6 ms, or 52% (47 and
82% in the even and odd periods), and p50 29%. **The target of 20% is missed** with five replicas on one disk. At 16 us a request and 0.33 us
a KiB, 10,000 reads of 12 KiB take 20% of the device's time, and aligned reads of 4 KiB would still take 17%. So smaller blocks cannot
close the gap, and the blocks of 16 KiB in large runs, which this run did not read, should make it 23%.

A later test agrees. Blocks of 512 bytes stand in for aligned ones, since nearly every read is then 4 KiB. In alternating runs of 16 s:

| Blocks | p50 with and without old retries | p99 | p99 in the even and odd periods |
|---|---|---|---|
| 8 KiB | 2.37 and 1.90 ms: 25% | 9.2 and 7.8 ms: 17% | 50% and -8% |
| 8 KiB | 2.02 and 1.45 ms: 40% | 15.6 and 11.0 ms: 42% | 45% and 46% |
| 512 B | 1.85 and 1.37 ms: 35% | 7.3 and 5.4 ms: 35% | 40% and 35% |

The 17% is noise, as its halves show, and smaller reads gain nothing that these runs resolve. Two further runs, with 4 and 6 proxies instead
of 8, were overloaded in both phases. One read for each retry is the floor, so the target needs a device with spare requests. Reading through
the page cache should pass this test, whose IDs share one small run, but would not help at 500 million IDs; it was not built.

## More old retries than the disk can read

By reading the code, the limit of 64 deferrals was a cliff. It did not take 16,384 outstanding retries: any
backlog that the disk needs over 2 s for reaches it. The remaining commands then lose their marks together,
and all five replicas read them in the order of execution, so every client waits. The limit existed only
because the cache was cleared as a whole, when it was full and whenever a recent table was released.

| Option | Why not |
|---|---|
| Evict the oldest outcome | Commands return cyclically, so with more commands than entries none finds its outcome. |
| Evict at random | Progress falls exponentially with the backlog. |
| **Reserve an outcome until its command returns; start no read without a free reservation** | Chosen. Each read answers a command. |

A reservation survives the release of a table unless its key collides with a recent one, and expires after 1 to
2 s for a client that has gone. Deferred reads now wait in a queue of their own, with 32 in flight, so a read
that execution needs no longer waits behind 512 of them. In a scenario with 150 retries and 8 reservations, the
leader reads each ID once and the followers none.

A backlog of 20,000 commands that return every 32 ms would add 625,000 commands/s. I first raised the longest
delay to 256 ms. A scenario with 1,500 retries then timed out, and rightly: a reservation is held for a whole
delay, so that cut the rate at which a backlog drains to an eighth. The delay stayed, and a proxy now spaces
such commands 50 us apart. The overload has been tested only in simulation.

## Resident memory

At 500 million IDs the filters and block indexes take 2.85 bytes per ID, and the process 3.22 without
its recent tables; before, it was 3.50 with smaller ones. The excess of 185 MB is 106 MB at 50 million
IDs too, so it is largely fixed. Up to 64 MB of it is the cache of freed mappings. A 43-bit prefix would
save another 0.125 bytes, but defer 0.3% of new IDs at 26 billion, which is visible at p99.9.

With the background threads starved, at a load average of 100 and an offered rate without limit, the
index had up to 167 runs and at one point 1.8 GB resident for about 300 million IDs. Nothing slowed
execution while filter updates lagged, so recent tables piled up. Execution now pauses at 8 sealed runs without
a filter. The bound counts only sealed runs, so that background work alone ends the pause; a bound on all tables
could wait for a checkpoint that only further execution starts.

A map of the process at 100 million IDs showed the excess: 64 MB of cached mappings, 51 MB of free heap in one
thread's arena, and 13 MB of partly used huge pages. The benchmark now also configures malloc as a replica does,
which keeps more. Four changes, measured only together:

| Change | Expected at 500 million IDs |
|---|---|
| A filter group fills a cache line: 120 counts for one offset, not 24 | 21 MB |
| Blocks of 16 KiB in the last two tiers, which halves the block index | 20 MB |
| A new run keeps the writer's block index instead of reading it back | up to 45 MB of free heap |
| The partial last huge page of a large block is left to small pages | 13 MB |

Filters and block indexes fell from 2.76-2.85 to 2.69-2.78 bytes per ID, as expected. The resident size fell from
3.13-3.22 to 3.05-3.08, **not to the 2.97 that I expected, and misses the target of 3**. After the restart, the heaps
held about 135 MB, 61 MB of it in one arena. The fill ran beside other work and had up to 419 runs, which may have raised
their peaks. The floor is log2(2^44 / N) + 1.44 bits and the run's tag, about 2.4 bytes.
`malloc_trim` would lock the ordering thread's arena and undo its prefaulting.

Three further runs of 500 million IDs, on tmpfs, met the target, and a fourth missed it again. Each cell is before and after the restart and a merge:

| Version | Filters and block indexes | Resident |
|---|---|---|
| As above | 2.78, 2.69 | 3.04, 3.02 |
| Unary counts; prefixes are decoded 1,024 at a time, not by the block | 2.69, 2.59 | 3.01, 2.94 |
| Also block indexes in their own mappings, one block for a shard, and 8 more loading threads | 2.69, 2.59 | 2.90, 2.87 |
| Also a cache of freed mappings of 256 MiB instead of 64, with size classes (the current code) | 2.69, 2.59 | **3.31, 3.40** |

- A group has 480 bits: a 0 for each bucket and a 1 for each entry. Each shard chooses the buckets per group from its load, with
  room for 2.2 standard deviations. The prefixes, and so the false positives, are the same.
- I expected the second row to suffice. A map of the process showed why it did not: the groups of each of 32 shards now had 3.7 MB
  and took two huge pages, and the heaps had about 120 MB, 52 MB of it in one arena, for 25 MB of block indexes.
- In three alternating pairs of runs with 30 million IDs on a quiet machine, the fill cost 145, 180 and 187 ns per ID against 149,
  158 and 169 ns before. After the restart, batches of 8 cost 215 to 271 ns against 155 to 219 ns.
- In those runs 3 or 4 of the 8 phases had a batch of 7 to 10 ms, against 0 or 1 before. I did not find the cause. In a traced run the thread was not
  switched out for 4 ms during any of three such batches, and one preceded the first filter, so I suspect page faults.
- The larger cache shortens network stalls on virtual machines (failure-detection.md), and was kept for that. It is a fixed cost, but
  **with it the process misses the target of 3**. Its growth explains 0.40 bytes. The further 0.13 in the last cell may be resident tails
  of reused mappings. Not tried: releasing mappings that have been unused for some seconds.

## Start with a large index

Five replicas with 500 million IDs committed nothing for 6.5 s, and went through several views. The guess was that the resignations
or the threads' low priority caused the delay. Neither did. On tmpfs the first commit came after 2.63 s, 6 ms after the view change
that the first loaded replica began. Each of a replica's four filter threads had run for 2.4 to 2.7 s, and waited for a core for at
most 1.5 ms. The load is bound by the CPU, at 20 ns per ID. From one disk, five replicas also read 10 GB, which takes at least 3.3 s.

| Option | Outcome |
|---|---|
| Count the load as progress, so that the leader does not resign | Not built. A loading leader would keep its role while another replica could serve. |
| Up to 12 threads for the large tiers instead of 4 | Built. One index loads in 0.71 s instead of 1.72 s, and five on one machine commit after 1.68 s. Not measured on a disk. |
| A loading replica is not ready | Built. A rolling restart could otherwise leave all replicas loading. |

The first version used the further threads for every load. A scenario's replica with 30,000 IDs then caught up in two transfers
instead of three, and the scenario failed since it no longer retained a run. The count of threads now follows the count of IDs,
which also spares a small index their heaps. The scenario is unchanged.

## A bound on the count of runs

Nothing bounded the count of runs while merges lagged, and one fill reached 419. Execution now pauses while 48 runs wait behind
a tier's current merge.

| Option | Why not |
|---|---|
| A bound on all runs | Deadlocks: a small window forbids merges, and only further execution expires runs. A failed merge is repeated only after a seal. |
| A fixed bound on the runs behind a merge under way | After merges have failed for a while, the pause would last until the whole excess is merged. |
| **That bound, but each merge admits at least 4 runs** | Chosen. A pause ends with one merge, which removes 15 or 16 runs. |

A finished merge whose filter update fails on a damaged run pauses nothing either, since a repair may need execution.
Merge steps count as progress of blocked execution, so a leader does not resign over the pause. In practice only the first tier
reaches the bound, where a merge has 200 MB: the tiers' merges take turns by bytes, so a later tier merges as fast as it is fed.

## Commit latency with a large index

Filling a cluster would take half an hour and 110 GB. The benchmark's runs are instead hard-linked into five stopped replicas,
since keys are hashes and any random ones will do. Alternating with a new cluster, p50 was 203 to 256 us against 203 to 315 us.
A follower's execution took about 2.1 s of CPU time in a run instead of 1.6 s, which latency does not show. A fourth run with
the large index is left out: I started it while the filters were loading, and it had no reply for 2.6 s.

## Filter updates with a small window

With a window of 10 million IDs, a merge of 16 runs exceeds a quarter of the window, so none happens, and the
first tier holds 30 million IDs in about 120 runs. A profile of `soak` showed 0.3 to 0.6 cores for each replica's
filter threads. The filter was rebuilt twice for each seal: for the new run, and for the one that the seal's
callback expired. It is now rebuilt after the callback, and a first tier of 32, 48 or 64 runs and more only at every
second, third or fourth seal. By that count it is an eighth of the work; the CPU time was not measured again.
Merging instead would add 20 MB/s for each replica to a saturated disk.

## Retries of recent IDs

A seal freed its table at once, so in the `retries` profile IDs of one second's age were read from disk,
and the median reached 600 ms. That is the realistic retry, after a failover. The last four tables
(85 MB) now stay. They are searched only after a filter match, so a new ID pays nothing for them.

## Write amplification

At peak a replica writes 44 bytes per ID and tier: 21 MB/s in the first minutes, and 42 MB/s once all
four tiers are in use. On paper, a fan-in of 64 saves one tier, but each seal would rebuild a filter
four times as large, and filter updates already lag first when cores are short. Delta-coding the keys
would save 2 or 3 bytes. Neither was built. The pacing of seals and merges was changed instead.

### Moving runs instead of the first merge

In a run with both retention limits, a replica wrote 84 to 90 MB/s, against a target of 85. The first merge was 10.5 MB/s of that,
and as much in reads ([reference-segments.md](reference-segments.md#what-a-replica-writes)).

| Option | Verdict |
|---|---|
| No merges under a window of 64 million IDs | Meets the target, but gives nothing to a cluster that keeps a day. Not built |
| A fan-in of 64 in the first tier | Still four writes with a day's window, and a restart builds one large filter on one thread. Not built |
| **Move the first tier's runs to the second tier's filter, and merge about 130 at once** | Chosen |

I had taken merging and the filters' tiers for one thing. But the first tier exists only so that a seal rebuilds a small filter, and a
filter can name any file. So 16 runs now enter the second tier as they are. The file format is the same, and a start repeats the move.
The merger's scan of all inputs became a tournament tree. An expired run's entries stay in the filter until the next move, which
replaced the postponement of filter updates.

`dedup_benchmark` with 150 million IDs on tmpfs, one run each on a busy machine:

| | Before | After |
|---|---|---|
| Bytes written for each ID | 128.5 | 82.9 |
| CPU time of the whole benchmark | 176 s | 134 s |
| Filters and block indexes, bytes for each ID | 2.60 | 2.80 |
| Restart | 0.33 s | 0.38 s |
| Most runs in five samples | 83 | 321 |

With 500 million IDs, filters and block indexes take 2.72 to 2.78 bytes an ID, against 2.59 to 2.69 before, and the process 3.41 to 3.56. A
checked run of one replica at peak for 800 s, with 192 million IDs and four such merges, had no violation and no gap over 14 ms. It wrote
83 MB/s, and had up to 301 descriptors.

The price is open files and longer tags. Runs of the last tier keep their size of a billion records, so a day's memory should not
change; that size was not run. While merges are stalled, the second tier now holds four times a merge's inputs: 540 runs at peak,
and 1,024 with the smallest runs.
