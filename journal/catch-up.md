# Followers outrun the log

**Problem.** Two replicas fetched 70 to 185 MB/s each, with no thread saturated, and executed nothing meanwhile. The leader
then limited the log to 3/4 of their rate, which was below the offered load, so the median rose to about a second.

## Roofline

The log grows by 60 MB/s at 300,000 commands/s. A page of 1.4 MB costs its source 3 to 5 ms of reads and 2 ms of
compression, and its receiver 1 ms. Twelve reads in flight should therefore give over 1,000 MB/s. A follower executes about
1.4 million writes/s, or 270 MB/s, which is the real limit on becoming `ready`.

## The cause

Timers showed that a third of the calls took 80 to 110 ms, although their handlers took 10. `ss -ti` showed why. The
hosts use BBR. The acknowledgement of a response's last segment is delayed by 40 ms, BBR takes that sample for the
bandwidth, 250 kbit/s, and paces the next response accordingly. Pages are stored in order, so each such call stopped the
window. State transfers and history reads use the same channel.

| Change | MB/s for each of two replicas | Load average |
|---|---|---|
| Before | 182, 213 | 2 |
| `TCP_QUICKACK` after each response | 295, 299 | about 20 |
| Reno on the channel (chosen) | 354, 359 | about 20 |
| Also 32 pages in the window, and execution during the fetch | 275, 277 | 54 |

Each row is one run on one shared disk, without load. In the last, the receivers' write buffers were full, so the creation
of log segments had become the limit. Reno is the one algorithm that any process may select.

**Wrong guess.** The reads and writes added up to 950 MB/s, which looked like the disk's limit. tmpfs was no faster.

## The throttles

| Option | Result |
|---|---|
| Limit the log for a replica that the redundancy needs (until 6523b647) | It needed rate estimates, attempts and backoffs, and three cases still failed |
| No limit at all | A failover waited 16 to 38 s for execution ([the bug](bugs/execution_backlog_stalls_failover.md)) |
| **Limit it only while no follower is within 200 ms of execution** | Chosen |

The cases that had needed the first limit got their own fixes, and pass in the simulator at the full rate:

- A replica that reads its disk more slowly than the log grows reads the pages from its peers again. They now keep the log
  until it has executed it.
- A replacement whose history arrives more slowly than the log grows never finished a round. It now adopts the checkpoint
  first, so the missing history has a fixed size. An empty disk gives up no copy by that.

**Not built: a checkpoint instead of a long log.** Runs of request IDs differ between replicas, so that copies the whole
index, and the history of the gap as well. It can gain at most the ratio of the fetch rate to the execution rate. Beyond
`wal.catch_up_bytes` it happens anyway.

**Readiness** promises a lag below one second. A follower compared itself with the leader's stored index, which trails the
commit point by up to 40 ms, so a stalled follower stayed `ready` for that much longer. It now uses the leader's final index too.
