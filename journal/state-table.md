# The state table, and the cost of a command

## Problem

One thread executes every command. 2 million writes a second leave 0.5 us for each, and the goal for
execution and commit was 0.4 us. The table must reach 200 million records without a pause.

**The goal is not met in any run so far.** All runs were on a machine with a load average of 24 to 82
on 32 cores, where repeats differ by up to a factor of two. `state_benchmark` repeats them.

`execution-cost.md` continues this, and replaces linear probing by buckets of one cache line.

## The table

Extendible hashing, with segments of 4,096 slots. A slot is 32 bits of hash and a 32-bit reference
into an arena, so a split reads no record. Not built: one table that doubles (a pause proportional
to the state), and linear hashing with chains (a cache miss for each record that a split moves). The
price of the small slot is a limit of 64 GiB. `table_benchmark` grew 200 million records into
14.1 GB; 128 insertions took 12 us of CPU time at the median, 93 us at p99.9 and 1.6 ms at most.

Speculation happens in place, with an undo log. An overlay of speculative values would cost a second
lookup for every read and a second write at commit, to speed up the rare case.

## Steps

10 million accounts, batches of 256. "Table" is the profile's share of slot and record accesses,
averaged over all batch sizes, which is steadier than the wall time.

| Step | us a write, skewed / uniform | Table, ns | Rollback of 1 million, ms, batches of 256 / of 1 |
|---|---|---|---|
| Prefetch each slot when its key is hashed, and records 6 keys ahead (2 runs) | 1.45-1.55 / 1.54-1.73 | 320 | 415-670 / 1,018-1,472 |
| Prefetch in bursts, and keep GCC from deleting prefetches (2 runs) | 0.93-1.03 / 1.15-1.27 | 270-295 | 195-245 / 526-1,036 |
| Resolve addresses before a burst; prefetch a hold's account; free undone entries in the background (4 runs) | 0.57-0.93 / 0.79-0.95 | 155 | 163-248 / 268-398 |

The changes within a row were not measured apart, and the deduplication index improved between the
last two rows. Two further runs of the last row, under loads of 57 and 80, gave up to 1.9 us.

- I expected prefetches to be free, and placed them between hash computations. They took 125 ns a
  write by themselves. The likely cause is that a prefetch which misses the TLB does not retire until
  its page walk ends, and walks are long under nested paging; adjacent prefetches overlap.
- The first rollback had no prefetching at all. GCC regards a function that only prefetches as pure,
  and removed the calls within its own file. The profile showed it: the function had no samples.
- A capture names its hold but not its account, so a quarter of the writes missed the cache twice
  more, unannounced. `prefetch_pinned_and_key` covers that.
- Prefetching the undo entries themselves, 32 ahead, gained nothing measurable (364 ms), and was
  dropped.

## What remains

From a profile of the last row, in ns a write, over all batch sizes; the total was 860:

| Term | ns |
|---|---|
| Deduplication index: filters, recent tables | 230 |
| Table: slots and records | 155 |
| SipHash of the command, the ID and the keys | 105 |
| Table updates and the state hash | 50 |
| Decoding, twice | 40 |
| Replies, logs, history and the rest | 280 |

Hashing, validation and the filter probes depend on no speculative state, and already run when a
batch arrives, so they add no latency while it waits for its deadline. They still use the ordering
thread. The next step for throughput is to move them to the receiving thread; moving the hashes to
the proxy would do as well, for 24 more bytes a command on the network and in the log. Neither was
tried.

At 300,000 writes a second, a batch of 3 took 5 us of CPU time at the median, 7 to 9 us at p99 and
about 50 us at p99.9, with checkpoints running; the longest took 1.0 to 4.6 ms. Wall-clock gaps
reached 14 to 79 ms in those runs. The thread waited for a core 3% of the time in a similar run, so
they say nothing about the bound of 10 ms.
