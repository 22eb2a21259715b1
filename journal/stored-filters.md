# Stored filters

## Problem

A restart built the filters at 16 to 20 ns of CPU time for each ID. Meanwhile no checkpoint released the log, so the
replica stopped voting at `wal.max_bytes`.

## Options

| Option | Verdict |
|---|---|
| Write each shard after each update | An estimated 21 MB/s with a day's IDs. Not built |
| Map the files, and load on demand | Page faults would be disk reads of the execution thread. Not built |
| Write a tier once a fifth of it is new, and build a supplement for the rest at a restart | Chosen |

The files name runs by their digests, so no manifest lists them. The log may grow to `wal.catch_up_bytes` during a load.

## Measurements

With 100 million IDs on tmpfs, on a busy machine, a load took 1.07 and 0.77 s of CPU time with the files, and 1.69 and
1.61 s without. The elapsed time hardly differs: 0.22 against 0.25 s. A third of those IDs were in the small tiers, which
are always built. No larger index was measured. With a load that was prolonged to 25 s and another replica dead, commits
no longer stop.

A restart still reads 2.7 bytes for each ID, so its time still grows with the history, unless the IDs are
[time-ordered](time-ordered-ids.md). The scenario of a restart on a very slow disk therefore remains an expected failure.
