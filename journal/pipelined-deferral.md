# Old request IDs anywhere in a pipeline

## Problem

Only a segment's last command was deferrable. Eight connections that replayed old IDs raised another client's median
from 1 ms to over 400 ms. Followers also read the disk for a new ID with a colliding prefix, and every replica for the
run that straddled the retention limit.

## Decisions

| Cause of a read | Options | Choice |
|---|---|---|
| The middle of a segment | Skip the rest; or skip it, but answer its retries and start their reads | The second. The first takes a round for each old ID. A segment names the gap that answered commands leave |
| A recent retry, which would now interrupt its pipeline | Accept that; or settle the retries of the last 131,072 writes | The second. A restart must read those records, and merges leave their runs alone |
| A new ID that collides | Read on every replica; or put the leader's finding into the next batch | The second |
| The straddling run | Keep its positions in memory, an estimated 6 bytes an ID; or advance the floor in steps at which all runs end | The second, which costs no memory. The window that clients see stays exact |

Only the chosen options were built, and they were measured together. The other client's median is 1.2 ms before the
replay and 1.9 ms during it, at 40,000 old IDs a second, in one run on a busy machine. `oldest-retries --pipeline 8` has
no valid measurement yet, because its generator fell behind.

## Wrong guesses

- Reading the resident records looked free. In a scenario with a slow disk, each adopted checkpoint read the whole index,
  whose other sizes were scaled down, and the replica never caught up.
- A skipped `REQUEST.CANCEL ... SINCE` must not be called new. Its resubmission may have a lower threshold, and would
  cancel an ID that had only expired.

## What remains

Runs from before a limit was set or lowered, or from an earlier release, can still span a step until they expire.
