# The history checker

## Problem

A 60 s run at 300,000 commands/s has 18 million attempts, and a 30-minute run 540 million. Every
reply is to be checked. General linearizability checkers search for an order, which is exponential
at worst and out of reach at this size.

## Design

The log is the proposed order, and nearly every reply carries its position. So the check is a join,
not a search: replies wait in an index by position, the log is replayed in a ledger model, and each
entry meets the replies that name it. Real-time order then needs one running value, the latest send
time among the commands ordered so far: no reply at or after this point may have arrived before it.

- A write with several attempts counts as sent at its earliest attempt that could take effect. That
  excludes refused attempts, and attempts whose connection had already seen a later position.
- Attempts without a position (timeouts, refusals, `IDCONFLICT`, a null `REQUEST.GET`) wait in a
  table by ID. They are the only ones that are matched by hash lookup.
- A null `REQUEST.GET`, a `NOSPACE` and an empty `LOG.READ` all assert an absence. Each gets a lower
  bound, the last position acknowledged before its send, and is wrong if the entry is within it.
  With a dedup window the verdict waits until the ID's expiry, since the ID may have been forgotten.

Streaming is the same code. `seal(t)` declares that every attempt sent before `t` has been added.
The log may then be consumed up to the last position acknowledged before `t`, because any later
attempt that names such a position must be a retry, or else is a stale read. One consequence: a
real-time inversion that straddles a seal is reported as an `unsent command`.

## Options

| Option | Outcome |
|---|---|
| Keep a version chain for each account, and look each read up in it | Not built. The merchant is in 20% of commands, so its chain is long whenever the log runs ahead of the replies. Evaluating reads during the replay needs no versions. |
| Separate whole-history and streaming checkers | Not built: two copies of the hardest logic. |
| Bound memory by remembering a hashed sample of old IDs | Not built. Retries of the oldest IDs would then hit a few cached ones. The checker keeps the first window of IDs and the last two, and counts other replies as unverified. |
| Tables on huge pages | Kept, without proof. Two side-by-side pairs at 8 million commands on a loaded machine disagreed: 1,926 against 1,606 ns, then 1,303 against 2,067 ns (with, without). The profile had 26% of the time in table lookups and inserts. |

## Evidence

- `exhaustive_test.cc` compares the verdict, whole and streamed, with a search through every order
  of random histories of 7 attempts. 10,000 run in the tests; one run of 1 million agreed too.
- `benchmarks/checker`, 20 million commands, while builds kept all 32 cores busy: 49 s before huge
  pages, and 39 s and 1.8 GB with them, at twice the load.
- With a window of 1 million IDs, the benchmark's peak memory was 363, 517 and 828 MiB at 8, 16 and
  32 million commands. It holds two ledger models, whose account tables were still growing.
- A streaming check of a real run of 34 million attempts at 400,000/s, with a dedup window of 20
  million, passed the first discard of IDs with no violation. On that overloaded machine the check
  fell behind, and finished about 50 s after the load. It did not keep up with 300,000/s on an
  idle machine either: see the next section.

## Keeping up with 300,000 commands/s

The streaming check ran at about 200,000 entries/s beside a cluster, and the log of `peak` grows by
240,000. A checked soak ended with `TRIMMED` after 91 s, and three fault runs after 2 to 8 minutes.

The first guess was a slow join. It was only part of the cause: with idle cores the same code checked
410,000 entries/s. Beside a cluster, its one thread also waited for pages, parsed them, and competed at
nice 5 for the unreserved cores. By reading, the reader had two more defects. Its 16 connections all used
the first proxy, and each waited out its own 10 s timeout if that proxy paused. And it guessed the starts
of later pages, so near the tail it discarded replies and reconnected.

| Change | Effect |
|---|---|
| Attempts and pages are parsed on other threads; the join has blocks by position in place of a heap, inline replies, and prefetches from Abseil's table (Boost 1.81 has no prefetch) | `benchmarks/checker`, 12 million commands, quiet machine: the serial part fell from 1,556 to 750 ns an entry. The total is 1,450 ns, and now includes rebuilding each command. These were not measured one by one. |
| Lengths of one or two digits are parsed inline | Parsing the log: 341 to 292 ns an entry |
| The reader asks for `LOG.TAIL`, then fetches exact pages up to it concurrently, through all proxies. A client leaves a silent proxy after 2 s, and doubles that on each timeout. | Not measured alone |
| No nice value | Not measured alone. A reserved core was not tried, since the lag was already 0.1 s. |
| A preload pauses while 128 MiB of attempts are queued | The lag in the soak's preload stayed under 4 s, at 700,000 entries/s with every table growing. Unchecked, it runs at 1.1 million/s. |

Spreading the pages over all proxies exposes the reader to every proxy's faults. That costs little,
because an unanswered attempt on such a proxy holds back the seal for as long.

| Run, on a quiet machine of 32 cores | Result |
|---|---|
| `--check after` of 6 million entries, restricted to two cores | 14.5 s before, 6.4 s after: 930,000 entries/s |
| `soak`, 110 s after the preload | Lag mostly 0.1 s, at most 1.1 s; 0.74 cores with the recorder's 0.12; 2.5 GB, level once the third window of IDs was full |
| Fault runner at 300,000/s, `memory`, 122 s, on 24 cores | Passed, lag at most 10.4 s (the client timeout, behind a paused proxy). The cores were saturated, and 5 workers sent up to 2 s late; the runner now starts 8. |
| The same with `disk`, 174 s, on 32 cores | Passed, lag at most 9.4 s, 30 GB of disk, 15 GB of memory |
| 800,000 writes/s offered, `memory` | No measurement of the checker: the cluster committed 450,000/s with latencies of seconds. The lag grew to 12 s, probably because 16 pages a commit latency were too few. There are now 32; this run was not repeated. |

The largest remaining cost in the soak is cache and TLB misses on the account and ID tables, a quarter
of the time.

## A check that ends early

An error, such as `TRIMMED` or a failed worker, replaced the report, and the fault runner killed the load when it gave up. So
exactly the runs that had failed hid their violations. Calling `finish()` anyway would be wrong: every reply beyond the last
entry read would count as a lost write. A report now carries the error beside its counts. Violations are also printed when they
are found, and the progress line has the counts, because a check can wait on an unavailable cluster until it is killed.

## Limits

- Two attempts without replies on one connection are not ordered against each other: the first may
  have been answered with a `TIMEOUT` that the client never saw.
- Commands are compared by a 32-bit fingerprint, and replies to late retries by a 31-bit checksum,
  so one altered command in 4 billion would pass.
- In streaming mode, a duplicate of an ID that has left the window shows up only as an unsent
  command, or in the reply to its retry.
