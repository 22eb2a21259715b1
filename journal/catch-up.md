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

## A catch-up must not stop the majority

**Problem.** On a quiet host with one disk for five replicas, `zone-return` and `stranded-leader` collapsed in three runs of three
at ede7fa40. A replica's execution waited 4.5 to 14 s for its history writer, and the leader was throttled for 10 to 19 s of 40.

**Roofline.** The five logs and histories take 640 MB/s of about 1,000. Two catch-ups add their sources' reads, their own pages, a
second read for execution and their histories, and had the highest priority after the log. The history writer, with one request at
a time, lost.

| Option | Result |
|---|---|
| Pace the leader at its best follower's measured rate | Not built. The throttle is a window, so it already follows that rate; 2 MB/s is only its floor. The follower's rate was the problem |
| Limit a catch-up to a multiple of the log's rate | Not built. Any multiple is too much for a shared disk and too little for an own one |
| A source gives a catch-up 1/16 of its disk while its own history is two segments behind | Built and removed, never measured on a real disk. With it, a simulator seed left two replacements without a finished transfer under lasting load, and a history of references no longer blocks |
| The lagging replica pauses while the leader or every current follower has 2 MiB to execute | Chosen. It also covers that replica's own writes and processor time on shared hardware. It needs no test of whether commits wait for it, since those backlogs then end |

**A view change waited for the whole fetch.** On a busy host, two candidates in turn got no log from the two lagging replicas for
2.2 s. A log is sent once it is durable, each page started that wait over, and a disk-bound fetch never emptied the write buffer. The
simulator's disks had been faster than its fetches. Acknowledgements after a gap waited behind the same 32 MiB. Now only one page
is in the buffer while either is awaited (`FailoverIsPromptWhileAZoneWritesPagesAtItsDiskLimit`, 1.66 s before and
148 ms after, of which 80 ms drain the buffer). Neither change has been measured on a quiet host.

## What remains of the collapse of `zone-return`

Later runs still had gaps of 0.15 to 5.3 s, with the leader throttled for 4 to 8 s. After the kill, two current replicas are left, so every
commit needs a [vote after a gap](gap-votes.md).

| Suspect | Finding |
|---|---|
| The limit of the entries after a gap | Reproduced at a smaller scale: with memory for 1 s of the load and a longer fetch, commits resume after the kill, and none follows from 1.2 to 1.7 s after it ([since changed](bugs/commits_stop_when_gap_entries_fill_memory.md)). It is not confirmed that the real runs reach their limit of 4 s |
| The throttle | Not reproduced. By the code, it then follows the one current follower, which is also a source of both fetches. Those no longer pause, because a replica with a gap never does |

Neither has a small fix. A higher limit only trades memory for time, and `protocol.log_memory_bytes` already offers that. Removing it
means joining the entries from the disk, which changes the replay of the write-ahead log. A pause of the fetches would spare that
follower, but reach the limit sooner.
