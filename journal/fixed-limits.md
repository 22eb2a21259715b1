# Fixed widths and assertions against a year at peak

## Problem

Replicas execute the same log, so a limit that follows from the log stops all of them at once. Three were
reproduced in 0.1.0, and a fourth was found by reading. I then listed every assertion, every size constant, and every
member or cast narrower than 64 bits in the code of the nodes.

A year at 300,000 commands/s is 9.5 x 10^12 commands (2^43.1), 1.9 PB of log and 31 million checkpoints.

## Limits that were reachable

| Limit | Reached by | Change |
|---|---|---|
| Descriptors | A window of 1,000 commands allowed merged runs of 250 records, but the index keeps 20 million more for old batches. So each checkpoint added a run | A run may hold a quarter of what is really retained |
| Descriptors, quota | `EMFILE` in a seal, checkpoint or merge was fatal, as was `EDQUOT` in a checkpoint. In a read it counted as damage | They are retried like a full disk |
| 18-bit value size | 10,922 changes of the window within the batch age, as when leaders with different settings alternate | The list keeps 10,900 changes, and older batches are void. A lower bound would change the state that a log of 0.1.0 replays to |
| 32-bit arena references, 64 GiB | Free blocks serve only their size class, but `NOSPACE` watched live bytes | It watches the footprint, for the memory limit too. A restart compacts the table |
| 32-bit block size | The block index of a run of 110 billion IDs: 4,096 seals of tiny commands at the largest checkpoint interval | A merge takes at most 256 GiB, so an index has at most 512 MiB |
| 32-bit entry and bucket indexes of a filter shard | 2.2 x 10^12 IDs in the last tier: 85 days without a window, given 6 TB of memory. 4.3 billion in the first tier, if merges keep failing | `NOSPACE` at just under half of that |

Coalescing free blocks was rejected. It needs a header in each block, and a workload can still pin one small block in
each large one.

## Limits that hold

| Field or assertion | Range | Why it holds |
|---|---|---|
| Positions, log indexes, views, sequences, log bytes, run IDs, counters | 64 bits | The log's bytes last 9,700 years |
| Times | 63 bits of ns | 292 years |
| Datagram sequence | 32 bits for each key | The key changes before it wraps, 2^32 times |
| Offsets in a seal | 32 GiB | A reply has at most 160 bytes, and a checkpoint now starts after 11 million IDs |
| Indexes in a mutation buffer | 2^32 | The same rule keeps the buffer under 1 GiB |
| Run tags in a filter | 2^19 runs in the first tier | A tier has about 80 runs, and the last about 1,000 at its capacity |
| Depth of the state table | 2^20 segments | Their 32 GiB and 1.6 billion records or more exceed the arena first |
| Key size, value size | 1,023 bytes, 128 KiB | The ledger's have at most 128 and a few hundred bytes. For another state machine they are its contract |
| Offsets and counts in a batch, message, frame, log record or history block | 16 or 32 bits | Bounded by 256 KiB to 16 MiB each, not by time |
| Manifest in one call | 16 MiB | 300,000 files |
| Segments of the write-ahead log | 2^20 | `wal.max_bytes` allows 4,096 |
| Attempt counts | 32 bits | A wrap only restarts a backoff |
| Incarnations | 2^20 in each of 4,096 epochs | One for each lost disk, and one epoch for each accepted loss |
| Order, rollback, cipher and queue assertions | | They do not depend on a size or an age |
| Failed `mmap` | | The memory limit refuses writes first |

Without retention, a year of history is over 31 million files, each with an entry in memory. The disk fills long before.
