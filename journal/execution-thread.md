# One thread against several in a replica

## Problem

The first complete system ran a replica on one thread. The commit tagged `baseline`
(`fb5a1df807b7`) is that design. On an otherwise idle 32-vCPU machine, `peak` with `durability =
"memory"` (5 s after 6 s of warmup, 8 proxies) reached 288,000 to 302,000 commands/s with a p50 of
27, 28 and 93 ms. Its first complete, checked run (2.1 million attempts, every reply right) was on a
machine busy with builds, and reached 166,000/s.

`loop_wait_microseconds_total` showed the leader *and* the followers 93% busy.

## Wrong guesses

We had budgeted 0.4 us to execute a command and 5 us for a send, so 12% of a core for execution.
A profile of a follower showed execution and its prefetching at more than half of the thread, 1.3 us a
command. Measuring the machine explained it: a cache miss costs 194 ns, moving a cache line between
most pairs of vCPUs 200 ns, and the first touch of memory 11 us for each 4 KiB. A batch of four
commands is too short to hide a miss behind other work.

## Steps

| Change | `peak` p50, memory durability | Conditions |
|---|---|---|
| `baseline` | 27 to 93 ms | idle machine, 3 runs |
| Prefault the heap; resend only on evidence of loss; faster receive path and prefetching | 7.3 to 8.1 ms | the same machine, alternating with the row above |
| Execution on its own thread | 5.0 ms | 12 proxies, builds on the machine, 1 run |
| Retire entries into an arena | 7.0 and 19.7 ms | 12 proxies, builds on the machine, 1 run each at two batch rates |
| Reserved cores, 40,000 batches/s (`core-reservation.md`) | 0.3 to 0.6 ms | see there |

The middle rows do not show a gain by themselves, because by then the scheduler was the bottleneck. We
kept both for what the profiles showed. With the execution thread, the ordering thread's waiting time
rose from 0.7 s to between 2.2 and 2.9 s of an 11 s run while it handled 40% more batches.

**Resends.** The first proxy resent a batch whenever its result was overdue. With 40 proxies under
overload, one of them sent 4,814 copies for 1,409 batches. Now a timeout sends a probe, and a payload is
resent only after the leader has answered a later message.

**Freeing cold memory.** After execution had moved, `malloc`, `free` and trimming the log were a third
of the leader's ordering thread: batches were freed seconds after their use, when each touch was a
miss. Now an entry is copied into an arena 128 entries after it is final, and its small objects are
freed while they are still cached. Trimming drops a whole chunk. The price is that a batch resent after
that becomes a second log entry, which is harmless.

## The first design

`ExecutionPipeline` is a ring indexed by log index, with three cursors: submitted, executed, collected.
A rollback lowers the cursors under the application's mutex. It starts no thread, so the simulator
runs it, and skips execution at random.

- Under light load the ordering thread executes inline. A sleeping execution thread would add two
  wake-ups of 35 us each to every commit. The switch is by measured time: on at 15% of a core, off
  at 5%.
- A follower's execution thread wakes once a millisecond and works in bursts.
- The leader holds its vote until the result is ready. Otherwise the vote, which is durable at once with
  memory durability, leaves first, and each batch costs a second packet.

Not tried: parsing and hashing commands on the ordering thread, which is idle in `throughput` runs.
That is about a quarter of the execution cost. See `execution-cost.md`.

## The storage mutex starved the ordering thread

On separate machines a leader sometimes went silent for over 35 ms during a metrics scrape, and lost its
view. A scrape takes the storage mutex on the ordering thread. The execution thread releases that mutex
between slices and takes it again within a microsecond, long before a sleeping waiter has woken, so with a
backlog it kept it until its ring was empty. `HandoffMutex` makes it queue behind the waiter. We found this
by reading, and did not reproduce the silence, so it may not be the only cause.

## One owner and two queues

With a ring, atomics, two mutexes and calls that were skipped when the mutex was busy, storage belonged to no thread, and the
simulator saw none of the interleavings. Now the execution thread owns it. `StorageClient` sends requests, and
`StorageServer` answers with events. Three calls had relied on the mutex:

| Call | Options | Choice |
|---|---|---|
| Rollback | Drop every older result; or drop only those above its index | The second. The first must execute entries again that may be final already. |
| Adoption of a checkpoint | Wait for the server; or continue at once | At once, because the replica could begin to lead while it waits. If commits overtake the request, the server confirms the repeated entries without executing them. |
| Discard | The same | Wait. No record of the new log may reach the disk before the old manifest is gone. |

Short random delays of each queue never produced a stale result in 300 seeds. A fault that delays a leader's events and
partitions it does so in 5 of 150.

Inline execution had to go, and that has a price. Commits `20f6e7e` and `21b2b3b`, three alternating runs of 3 s with
`memory` durability on 32 cores:

| Profile | Before | After |
|---|---|---|
| `light`, p50 in us | 83, 73, 85 | 87, 83, 101 |
| `light --rate 200`, where every thread sleeps | 266, 248, 307 | 324, 315, 348 |
| `peak`, p50 in us | 381, 274, 389 | 364, 266, 455 |
| `batch-rate`, thousands a second, both overloaded | 299, 297, 225 | 277, 272, 214 |
| `throughput --rate 0`, thousands a second | 991, 999, 890 | 969, 941, 909 |

A profile at 120,000 batches/s gave the hand-off 7% of the ordering thread, a third of it in `EventLoop::wake`. So
commits and their confirmations no longer wake the other thread, and a follower wakes its execution thread only after
its votes have left.
