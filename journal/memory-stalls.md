# Page faults and address-space locks on the execution path

## Problem

Traces of the leader's execution thread showed huge-page faults of 6 to 8 ms, and sleeps of 15 to 25 ms
in a futex or the address space's lock. On this kind of virtual machine a first touch costs 11 us per
4 KiB, and freed memory returns to the hypervisor.

## Changes

| Cause | Change |
|---|---|
| glibc grows a thread's arena by one `mprotect` for every few pages. That takes the address space's lock for writing, behind any `MADV_POPULATE_WRITE` or `munmap`, with the arena locked | `M_TOP_PAD` is a whole heap, 64 MiB, and is set before threads start |
| Each table of recent IDs, and each sort buffer, was mapped and unmapped | Up to 64 MiB of freed huge blocks are reused, and malloc maps only blocks above 32 MiB |
| The ordering thread freed the execution thread's result strings, under that thread's arena lock | The ring's slots keep their buffers, and the results are copied |
| The state table's first chunk was never touched in advance | Past 256 KiB, the table moves to a chunk that was touched in the background |

## Measurements

Three replicas under an offered 150,000 commands/s of the `peak` mix, for a window of about 10 s. The
machine's load average was 100 to 140, so **latency could not be measured**, and the runs committed
106,000 to 146,000 commands/s. The changes were measured only together.

| | Before | After | After, with jemalloc 5.3 preloaded and no decay |
|---|---|---|---|
| `mprotect` and `brk` on execution and ordering threads, all replicas | 24 | 0 | not counted |
| `mmap` on all threads, all replicas | 59 | 20 | not counted |
| Page faults a second per replica: all threads | 1,266 | 369, 1,460 | 1,134 |
| The ordering thread | 16 | 6 | 631 |
| The execution thread | 128 | 217, 212 | 271 |

The total depends on whether the main heap took a step, which the prefault thread touches, within the
window. jemalloc was rejected: it does not grow by `brk`, so nothing prefaults for the ordering thread.

The execution thread's small faults did not fall. Nearly all are in `memmove`, presumably into the
mutation and history buffers, which grow while starved background threads lag. That was not confirmed.

## Backpressure

In a closed loop, commits paused for 370 to 950 ms and the leader stepped down. The history freed its
capacity only when a 64 MiB segment was finished, and waiting for it did not count as progress. It now
frees capacity after each 2 MiB that it has compressed, and finished segments and checkpoint steps count
as progress. The effect has not been measured. Pending checkpoints still release a whole interval at a time.

## Cost per command

In a profile of the execution thread without its polling, SipHash and `decode_command` had about 500 and
370 samples, against 360 for the filters and 810 for the state table. Changing the hash changes every
stored key, so both stayed. The checkpoint thread spent half its time on cache misses in `sort_newest`,
which now prefetches; the gain has not been measured. The history writer's time is zstd at level 1.

## A short run with both retention limits

Three replicas ran 120,000 commands/s for 285 s, at a load average above 120, with 300 MB of history and
a window of 4 million IDs. From 80 s on, the history stayed between 320 and 368 MB and the write-ahead
log at 305 MB. Checkpoints grew to 1.2 to 1.3 GB and memory to about 960 MB, and both had stopped growing
only in the last 40 s. The index also keeps the 20 million IDs of the maximum batch age, and accounts
were still being created, so the run was too short to show that they are flat.

## A p99 over 50 ms with steal time

`peak` with `memory` sometimes had a p99 over 50 ms and high steal time. We suspected first touches, since a replica's memory grows by up
to 85 MB/s early in a run. That guess was wrong.

A first touch of memory that the hypervisor does not back costs 2.5 to 4 s/GB, or up to 16 ms for a huge page. But it counts as CPU time.
Six processes that touched 3 GB in 2.1 s, and then freed it, left the steal time at 0.02 to 0.03 cores, against 0.04 before.

To force first touches on a run, another process held all memory that the machine had ever used. Runs of 4 s, p99 in us, with the steal time in cores:

| | First touches | Memory used before |
|---|---|---|
| Release 0.1.0 | 3,506 (0.68); 1,229 (0.07); 1,655 (0.01) | 3,572 (0.76); 827 (0.05); 598 (0.01) |
| With batch groups and I/O threads | 10,355 (0.79); 1,458 (0.05); 991 (0.01) | 3,965 (1.00); 1,098 (0.01); 926 (0.03) |

So on a quiet host first touches add up to 1 ms. The tail follows the steal time instead. In one series of `customer`, the same two binaries
had 2 to 6 cores of steal time and a p99 of 114 to 254 ms, and two minutes later under 0.1 cores and 1.5 to 3.4 ms. We infer other tenants of the
host. A run polls on 27 vCPUs and a command needs eight of them in turn, each 70 to 95% busy, so a stolen time slice takes many times its length
to drain. A system that polls on fewer vCPUs has less to steal. We found no fix in the product, and `cidrel bench` now prints the steal time.

The search did find a stall of our own. Each time a proxy's connections passed a power of two, its loop blocked once for 30 to 60 ms, while the
kernel grew the descriptor table and waited for an RCU grace period. A node now sizes that table before it starts any thread. A start of `customer`
logged 56 to 94 stalls and warnings before, and up to 23 afterwards.
