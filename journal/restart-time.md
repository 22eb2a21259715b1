# Restart time

## Problem

100 million accounts and as many holds took 41 s to load. One thread merged the state files and filled the table, while
five others read ahead and touched memory for it.

## Options

| Option | Verdict |
|---|---|
| Map an image of the table | A checkpoint would have to read the live table, and write whole pages for single records. Not built |
| Threads that insert into one table | The directory and the arena would need locks that execution pays for. Not built |
| A table for each range of hashes, joined afterwards | Chosen. Files and table are both ordered by the hash's leading bits, so the join only concatenates directories and adds an offset to each reference |

Each thread reads, decompresses, merges and faults for itself, so the read-ahead and the prefaulting threads were deleted. A file
needs an index of its blocks for that. For a file of 0.1.0, one extra scan builds it.

## What else was slow

- The filters of the deduplication index were built at a low CPU priority. On a machine with a load average of 60, a load of
  1.7 s was followed by 4 to 6 s without a commit. They now use the lookup threads, which are idle then.
- They began only after the log's replay, because opening each run waited for a completion. The runs are now opened at once.
- Start-up removed the spare files and verified 128 MiB of runs, about 0.25 s each. It now keeps the former, and verifies 32 MiB.

## A mistake

A load in one part at first skipped the index. So neither start-up nor `cidrel verify` noticed a flipped bit there, while every peer
refused to copy the file. Two existing fault tests caught it.

## Measurements

All five replicas were killed at `peak`, with 10 million accounts and 15 million IDs, on one quiet machine and one disk. With the
parallel load and the first change above, a replica opened in 1.9 s instead of 2.7 to 3.1 s. The first commit came after 3.0 to 3.2 s
instead of 3.6 to 3.9 s.

With all three changes it opened in 1.6 to 1.9 s. That kill came only 6 s after a preload at full speed, and the first commit took 3.0
to 4.0 s. So the target of 2 s is missed with five replicas on one machine, and it was not measured on separate ones. What remains
is the replay and execution of the log since the last published checkpoint. The scheduler probably lengthens that, since it lets a
checkpoint wait.

One replica's storage with 100 million accounts and as many holds opened in 4.4 to 4.9 s, and committed after 4.8 to 5.3 s, in three runs.
Its files took 5.2 GiB. Its amounts are all equal, so real ones would compress less.
