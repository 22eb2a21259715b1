# Writing each command once

**Problem.** Release 0.1.0 wrote each command to the write-ahead log, and again, compressed, to the history
([history.md](history.md)): 124 MB/s for 48 MB/s of commands. The target was 85 MB/s at the retention limit.

## Choice

Sealed log segments hold the commands, and a small side file holds what the log lacks: which commands took effect, and their
replies. It is a second kind of history segment, with the same blocks and catalog. So trimming, scrubbing, repair, transfer,
backup and the archive read both kinds through one reader, and files of 0.1.0 need no migration.

- **A reference is a log index and a byte offset.** A command's ordinal would be smaller, but reading would then depend on the
  batch format.
- **Each block has a checksum of its resolved entries.** Whatever the log returns, a wrong command is reported as damage.
- **The file's name has its log range**, so a start knows what the log must keep even if the file is damaged.
- **Only at a retention limit, and only for a dense log.** A growing log fills each segment first, which costs more than a
  compressed copy (125 MB/s of filling beside 124 MB/s of log, measured). A lightly loaded log is mostly padding.
  Release 0.4.0 dropped the first condition; see [growing-log.md](growing-log.md).

## Wrong guesses

*No conversion is needed, since a sparse log is copied from memory.* But the log is trimmed only at its start, so one reference
segment retains all later padding, and reads alone would fill the disk. Options:

| Rule | Flaw |
|---|---|
| Trim by total size | Padding evicts entries, and the last trim leaves almost nothing |
| Convert when padding exceeds a constant | A pause of seconds rewrites the whole retained log |
| Convert, oldest first, while less than half of the retained log is referenced | **Chosen.** Up to half of the limit can be padding |

*Density can be judged from the last 16 MiB.* At `peak`, 3 to 4 MB/s of conversions and as much of full segments appeared in two
of three runs. The likely cause is that execution trails the log unevenly, so the estimate now spans 16 samples.

*Repair makes dropped commands harmless in tests.* It hides them. The simulator now fails on a damaged segment in a run that
damaged no file, and so catches the seeded bug `referenced-log-recycled` within 5 seeds.

## Measurements

MB/s written by one replica at 300,000 commands/s, from `benchmarks/history/measure_log.py` on 32 vCPUs:

| Run | Segments | Total | Log | Filling | History |
|---|---|---|---|---|---|
| One replica, busy machine, 1 GB limit, after 40 s | full | 115 | 52 | 3 | 46 |
| | references | **69** | 52 | 1 | 3 |
| Five replicas, `peak`, quiet machine, 400 MB limit, after 16 s, three runs, before the smoothing | full | 154 to 174 | 75 to 89 | 13 to 35 | 33 to 55 |
| | references | 97 to 148 | 60 to 65 | 14 to 59 | 3 to 13 |

The five-replica runs were too short: the log was still growing. Without the filling they give 74 to 91 MB/s, so the target is
met in the first setting and **not shown** in the second. Their latencies were poor, with about 31 cores busy: a p50 of 2 to 37 ms
with references, and of over 300 ms, with timeouts, with full segments. The cause was not established.

The price is space: the same limit held 4.7 million entries against 6.4 million, and more compressible memos widen that gap.
`log.always_compress` keeps the old behavior.

## What a replica writes

In MB/s, at 300,000 commands/s on separate machines, with both retention limits ([long-run.md](long-run.md)):

| Part | Before | Now |
|---|---|---|
| Commands | 48 | 48 |
| The log's headers, index and padding, for 2,000 to 3,700 flushes a second | 5 to 10 | The same |
| Seals of the index | 10.6 | 10.6 |
| State files and reference segments | 5 to 6 | The same |
| Merges of state files | 3 to 6 | Not sampled. The run had half as many accounts |
| The first merge of the index | 10.5 | [None](deduplication-index.md#moving-runs-instead-of-the-first-merge) |
| The process's `write_bytes`, by the minute | 79 to 98 | 69 to 77 |

The parts come from counters sampled at other times, some by subtraction, so they add up only roughly. That run keeps 30 million IDs. From about 130 million, one merge
adds 10.5 MB/s again, and from 4 billion a second one. So **with a day of IDs, the target of 85 MB/s is missed**, at an estimated 93. Each
further thousand flushes a second add 2 MB/s of padding. Two ways to write less were not built:

- Packing textual UUIDs into 16 bytes would save 6 MB/s, also on the network. But every parsed argument is a view of the payload.
- A hold that opens and closes between two checkpoints needs no tombstone, for about 2 MB/s. But a transfer applies the new files
  to a table from the middle of an interval, which may have that hold.

## Another cluster's history

An operator's copy of `history/` from another cluster passed `verify` and was served. The directory and each new segment now name
the cluster. A history of another log under the same cluster ID was recognized only [later](log-identity.md).
