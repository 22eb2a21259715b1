# A history apart from the write-ahead log

At a retention limit, [reference segments](reference-segments.md) have since replaced the second copy.

**Problem.** By default no entry is ever deleted. Keeping the write-ahead log forever would write
each payload once. But a log that is never trimmed cannot be recycled, so each flush either changes
file system metadata, or goes to space that was filled beforehand, which is a second write.

Measured on an otherwise idle 32-vCPU machine with five writers, median of six runs:

| `fio`, 16 KiB, direct and dsync | p50 |
|---|---|
| Overwrite of written space | 346 us |
| After `fallocate` | 537 us |
| Growing file | 614 us |

| `benchmarks/wal`, 300,000 records/s, writer threads, 2 in flight | Durable p50 | p99 |
|---|---|---|
| Recycled segments | 614 us | 1,146 us |
| Never released, so each segment is filled first | 1,147 us | 2,720 us |

**Choice.** Recycle the write-ahead log, and write a second, compressed log in the background. That
second write is 21% to 63% of the entries' size, where filling is over 100%. The write-ahead log
would also make a poor feed: it holds reads, retries, padding and uncommitted batches, in a different
order on each replica, and no replies. The history's own effect on flush latency was not measured by
itself.

## Handing entries over

The first plan passed each batch's shared payload with a list of positions. At peak a batch is about
one command, so that is an allocation and a cross-thread release per entry. The ordering thread
copies the entry into a pooled 128 KiB buffer instead: 60 to 76 ns per entry, including polling. The
buffers stay in memory until their segment is published. So readers never open an unfinished file,
and after `ENOSPC` the segment is simply written again.

## Compression

128 KiB blocks, best of 200 rounds, `benchmarks/history`:

| zstd level | Fixed memos | Random memos |
|---|---|---|
| -5 | 34%, 1,350 MB/s | 90%, 970 MB/s |
| -1 | 29%, 850 MB/s | 86%, 490 MB/s |
| 1 | 21%, 580 MB/s | 63%, 290 MB/s |
| 3 | 23%, 320 MB/s | 63%, 110 MB/s |
| 6 | 21%, 130 MB/s | 62%, 80 MB/s |

Level 1 is as small as the higher ones, and takes 10% to 20% of a core at 60 MB/s. It cannot keep up
with 2 million entries/s, so a writer that is two segments behind uses level -5 and no pauses. With
random memos it then sustains 1.4 to 1.7 million entries/s, which is still short of that.

Later, on blocks of the benchmark's own history and of synthetic entries with JSON memos, on a loaded
machine (size, and ns for 210 bytes):

| Parameters | Random memos | JSON memos |
|---|---|---|
| Level 1 | 70%, 736 | 25%, 582 |
| Level 1, a hash table of 2^10, matches of 7 bytes | 71%, 602 | 25%, 451 |
| The same with `targetLength` 3 and Huffman literals: **the default now** | 72%, 485 | 27%, 392 |
| The same with `targetLength` 9 | 74%, 407 | 33%, 348 |
| Level -5 | 88%, 275 | 47%, 318 |
| `targetLength` 17 and raw literals: **a writer that is behind, now** | 94%, 119 | 62%, 214 |

## The archive

Replicas end segments at their own checkpoints, so their files differ. Making the boundaries
deterministic would have tied them to checkpoints everywhere, and electing an uploader would have
needed the protocol. Instead an object's name is its range, last position first, so that one listing
finds a position and overlaps are harmless. Replicas wait in proportion to their index before they
upload. Each compares the archive with its own entries before it trims. That costs five downloads,
and also catches an archive that holds a log given up in an accepted loss. [archive.md](archive.md) continues from here.

A restart drops the segments after the checkpoint rather than skipping the repeated appends, for the
same reason: an accepted loss can give those positions other entries.

## Truncated segments at start

A start took each segment's size and read nothing, so a replica with a truncated one reported `normal`, and an operator could
replace the disk with the last other copy. Neither the name nor a manifest records the expected size. The trailer shows truncation,
but a read for each segment would make the restart time follow the log's length: a day at peak has about 86,000 segments. So the
start checks the newest 128, and the repair job the others. Unchecked entries count as missing, which readiness already waits for.
The simulator no longer counts a replica as faulty for as long as a truncated segment is unnoticed.
