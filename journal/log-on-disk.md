# One log on disk, and catching up from it

**Problem.** Replicas could exchange only the log in their memory, a few seconds of it. A replica that was
further behind fetched a checkpoint, and could not vote before it had that. On separate machines, two followers
with slow disks fell 7.7 million entries behind while they reported `ready`. When the leader then failed, both
fetched 1.6 GB from one peer, and commits stopped for 41 s. Every payload was also written twice, to the
write-ahead log and to the history.

## Reading the write-ahead log by index

Records are in arrival order, and later ones can replace them, so the log was readable only by a replay.

| Option | Result |
|---|---|
| A short replay for each read | Rejected: the reader would repeat the rules for syncs, staging and installs. |
| An index file for each segment | Rejected: another file to sync, recover, repair and recycle, and the newest entries would have none. |
| **Index records in the log, and a bookmark in each block** | About 1 byte for each entry and 8 for each block. A read is two binary searches. Nothing new can be torn. |

Sealing is a rename, so a start still reads only the segments after the checkpoint. A checkpoint waits for its index
records; without that, one power loss left the same hole on every replica.

Keys have varint views and sequence numbers, and record lengths are varints: an entry costs about 46 bytes
besides its payload, instead of 71. Two further steps were rejected because one damaged block would take
intact records with it: a dictionary of proxies (16 bytes), and sync markers that refer to keys (20 bytes).

## Catching up

A fetched page of 1.5 MB is appended as one record, and its end becomes the base of the log in memory, as a checkpoint's
would. So the ordering thread does nothing for each entry, and memory does not depend on the lag. Execution reads
the pages back from the replica's own disk with the same `LogStream`, and turns to a peer if they are damaged.

`zone-return` needs about 230 MB/s for each of two replicas. With five replicas on one virtual disk, which saturates at about 1.4 GB/s:

| Step, each with the earlier ones | Machine | MB/s for each | Longest gap |
|---|---|---|---|
| First version | Quiet, three runs | 120-150 | 2.8-4.1 s |
| Segments created with their records, in writes of 2 MiB; four reads for each peer; coarser searches | Contended host, three runs | 90-130 in the gap | 1.9-3.2 s |
| Ranges split when entries grow; execution and the removal of segments deferred | Busy, one run | 100 in the gap | 2.9 s |
| The same on tmpfs | Busy, one run | 350-360 | 41 ms |
| Pages of 1.5 MB instead of 0.8, and reads of 264 KiB instead of 520: a peer reads 1.4 times what it sends, instead of over twice | Busy, one run | 220 | 0.74 s |
| The stream continues through a view change, which had left the rest to datagrams | Overloaded, one run | 135 | 1.8 s |
| The same on tmpfs, every reply checked | Overloaded, one run | 360 | 21 ms |

The steps in one row were not measured apart. The single runs used 4 proxies and 2,000 pipelined connections. So the gap is under 100 ms
only where the disk is not the limit, and p99 more than doubles during a catch-up on a shared disk. The last version has no valid
run on a quiet disk, nor with a disk for each replica. [slow-followers.md](slow-followers.md) continues from here.

**Readiness** is measured in the replica's own time. A leader's heartbeat echoes a timestamp, and the replica is current
as of that timestamp once it has stored and executed what the heartbeat reports. Comparing indexes alone fails after a
pause, when old heartbeats arrive from the socket's queue. The same old echoes counted as round trips of a second, which
lengthened the failure detector's timeout: in the simulator, a failover after a pause took over a second with nothing left to
fetch. They are now ignored.

**The simulator's concessions** are gone: the load no longer pauses for a catch-up, and clients retry at once on slow disks
too.

## A growing log

`benchmarks/disk`, on a quiet 32-vCPU virtual machine: three writers, each a durable write of 16 KiB every 300 us, two in
flight. Ranges of three runs of 1.5 s, in us.

| Blocks | Bytes written | Writes/s | p50 | p99 | p99.9 |
|---|---|---|---|---|---|
| Recycled | 1 | 9,900 | 207-248 | 496-631 | 942-1,065 |
| Written ahead, 160 MB/s | 2 | 9,300-9,400 | 291-324 | 942-1,024 | 7,143-9,044 |
| Recycled, and a compressed copy of 100 MB/s | 1.6 | 9,400-9,700 | 248-266 | 762-991 | 5,571-8,782 |
| Unwritten extents | 1 | 7,800-8,800 | 532-664 | 1,130-1,262 | 1,425-1,720 |
| Appended to the file | 1 | 5,700-5,900 | 713-745 | 3,310-3,965 | 4,915-6,488 |

Unwritten extents more than double the median, and their zeros could not be told from damage. So without a retention limit the
log stays small and the history copies it out, compressed. With one, the log is written ahead once, until it reaches the limit,
and is recycled from then on. A replica that catches up has no use for low latency, so it creates each segment with its
records in it.

**Padding to sectors** instead of 4 KiB would save 1,792 bytes for each flush on average, 12 MB/s at 7,000 flushes a second.
Writes of 14,848 bytes had a p50 of 223 to 299 us, against 207 to 248 for 16,384. The device's physical sector is 4 KiB, so such
a write also rewrites acknowledged records, and a device with 4 KiB logical sectors refuses it. The padding stays.

## Wrong guesses

- That a search may start a few blocks early at no risk. It then found the chunks of a discarded log; a unit test caught it.
- That entries have similar sizes. With entries of 90 KB the first ranges were 25 pages long, and were read one page at a time.
