# Slow followers and the rate of a catch-up

**Problem.** On separate machines at 300,000 commands/s, two followers with disks of 60 MiB/s fell behind, and fetched
the whole log from the three replicas that every commit then needed. The median more than doubled, and the leader's loss
stopped commits for 2.5 to 5.7 s. Two replicas that had been down never caught up.

The runs below used 15 virtual machines of 8 cores, as in [separate-machines.md](separate-machines.md), with 1.8 GB of
retention and unchecked replies. Each figure is from one run. A replica's machine lost between 0 and 3 cores to its host,
and that changed from minute to minute, so only large differences mean anything.

## Roofline

| Quantity | MB/s |
|---|---|
| Entries, the *write rate* | 56 |
| The log on a follower's disk | 59 |
| Prewritten segments, while the log grows | 59 |
| Checkpoints, history references and merges | 24 |
| Entries compressed with zstd, to 72% | 40 |
| The slow disk | 63 |
| TCP into one idle machine, through its tunnel | 174 to 182 |

So the slow disk can hold the log, if it writes nothing else. To gain at three times the write rate, a replica must
receive four times that rate. That is 224 MB/s, which the tunnel carries only compressed, as 161 MB/s.

## Causes and changes

| Cause | Change | Effect |
|---|---|---|
| A slow disk spent half of its bandwidth on empty segments, until the follower had left the leader's memory | With over 4 MiB unflushed, a segment is created with its records | Without the next row, the gap fell from 2.5 s to 0.17 s. One follower kept up. The other, which lost 2.7 cores to its host, still fetched 1.2 GB |
| That leaves 6% of slack, and none on a slower disk | With a backlog, entries that are already committed are stored as one compressed page | Neither follower fetched anything. A disk of 48 MiB/s also kept up, after fetching 0.14 GB in its first 7 s |
| Pages were sent as they are | The source compresses a page, and the receiver stores that frame | Measured only with the next two rows: one replica fetched 221 MB/s instead of 108, at 165 MB/s on the wire |
| With two replicas away, only the two followers served | The leader serves too, if every commit needs all sources | Two replicas fetched 155 MB/s each instead of 85 |
| A stream trails the log by its own latency, so it never came within a page of the end. One followed it for 35 s | Near the end the replica buffers new batches again, and 200 ms later the stream's end is fixed | Both streams ended after 8 s |
| Background work yielded to a log that was behind only because of empty segments. No checkpoint then released a segment, so the log kept growing | Records that wait for a new segment do not count as lag | At 120 MiB/s, checkpoints got 19 to 33 MB/s instead of 1 to 10. Execution still loses ground on that disk until the log stops growing |
| Datagrams fetched 5,000 to 16,000 payloads/s of 20,000, so a follower with a gap drifted out of the leader's memory | A gap of over 32 MiB is streamed too | With a threshold of 16 MiB, the largest sampled lag at 48 MiB/s fell from 51,000 entries to 4,000 |
| A page read scanned from the payloads to their index records, which trail by the commit latency: 6 MB for a page of 1 MB | It skips that distance, and short pages are avoided | Not measured apart. A unit test shows the skip |
| A leader with a slow disk kept its view for 18 s, because some flush always completed | A lasting backlog counts as a stall | It resigns within 0.9 s, in the simulator |
| After a restart of all five, the next replica in turn led, even with most of its log still to execute | A candidate that is 50,000 writes behind another goes later | The first commit came 1.1 to 1.3 s after the last start, instead of 1.6 to 2.3 s, in three restarts each. One machine started three times as fast as the others, so equal machines gain less |
| Pages are stored in order, so the slowest source sets the rate. That probably held one stream at the write rate for 8 s, while a source lost 2 cores to its host | A read that eight pages from other sources have overtaken is repeated elsewhere | Only in the simulator: over 1,500 entries in 200 ms, instead of none. No run below has this change |

## Results

Two followers' disks were limited to 60 MiB/s for 44 s, and replica 0 lost power 1 s later. In every run both followers
reported that they were behind, neither fetched a page or a checkpoint, and no command failed. Where the leadership had
moved, the power loss hit a follower, and the majority still needed one of the two.

| Commit | Slow followers | Replica 0 led | Longest gap of the run, ms | Median before and during the limit, ms |
|---|---|---|---|---|
| 6ff4468 | 3, 4 | Yes | 115 | 9.0, 14.4 (+60%) |
| 6ff4468 | 1, 2 | No | 78 | 9.9, 13.2 (+34%) |
| 6ff4468 | 1, 4 | Yes | 74 | 8.6, 10.9 (+27%) |
| 6d4dbcb | 3, 4 | Yes | 137 | 10.4, 10.9 (+5%) |
| 6d4dbcb | 1, 2 | No | 163 | 9.1, 10.8 (+18%) |
| 6d4dbcb | 1, 4 | No | 192 | 7.7, 11.3 (+46%) |

**The median's target of +20% was met in two runs of six.** On noisier machines the median rose by up to 170%. Every
commit needs all three remaining machines, and so waits for each of their stalls. Two controls show that:

- In one run the median was 9.9 ms, then 12.5 ms with two slow followers, and 13.8 ms with the same two powered off.
- `--target quorum-floor`, which has no protocol, went from 3.8 to 8.0 ms without two servers, and from 4.3 to 7.9 ms
  without two others. That was on the noisier machines.

| Replicas away for 12 s | Fetched, MB/s | Gain, in write rates | On the wire, MB/s | Plain TCP on those machines, MB/s |
|---|---|---|---|---|
| One | 221 | 3.0 | 160 | 174 to 182, idle |
| Two | 154, 156 | 1.8 | 112 each | |
| One, other machines, 6ff4468 | 155 | 1.8 | 112 | |
| Two, the same | 95, 121 | 0.7, 1.2 | 68, 87 | |
| One, 6d4dbcb | 180 | 2.2 | 130 | 129, under load |
| Two, 6d4dbcb | 84, 142 | 0.5, 1.5 | 60, 102 | 126 and 148, under load |

The rates on the wire are 72% of those fetched. While two replicas fetched, the median was two to three times its normal
value.

`zone-return` with `disk`, on one quiet machine and with every reply checked, had gaps of 33 and 44 ms instead of 5.3 s.
Each replica fetched 1.3 GB in 5.6 to 6.5 s, and finished only 0.9 to 1.9 s before the leader was killed. The p99 rose
from 3 to 4 ms to 19 to 29 ms meanwhile, against a target of twice, and to 34 to 51 ms after the failover.

A storage engine with 100 million accounts and as many holds committed 7.5 to 10 s after its start, on a machine with a
load average of 25. With one of 70 it took 16 to 19 s.

## What failed

| Tried | Result |
|---|---|
| An emptied replica fetches the history from three peers | It voted after 26 s instead of 51, but the median was 15 to 109 ms instead of 9, because every majority then had a saturated member. Removed. The one source now compresses the blocks, and the replica voted after 44 s, on other machines |
| Proxies space their batches by the queue at a follower that every commit needs | 18.9 against 20.3 ms, alternating every 3 s in one run. Removed |
| Streams from a gap of 16 MiB, without a pause between them | A congested follower started one every 400 ms, and once in every poll |
| Scaling the scheduler's threshold of lag with the segment size | A scenario's replica never caught up. That exposed the cause in the sixth row |

Not built: votes from a replica that lacks committed entries, which would make the gap independent of the lag. The log
on disk is searched by increasing index, so it cannot fill a hole later.

**Wrong guesses.** That a view change waits for a lagging replica: it took 30 ms, and the commits then waited for the
log. That a catching-up replica wastes its disk on history and live batches: it already wrote under 1 MB/s of those.

## Execution that lags

**Reads.** In an audit with two slow followers and three ready replicas, 19 `LOG.READ`s timed out. Proxies ranked
followers by round trip alone, and gave a lagging one six attempts. Now a replica that needs over 100 ms to report a
position that the proxy knows ranks after the leader. Comparing positions directly would send most reads of the tail to
the leader, because every follower's last report trails. In the simulator, 20 reads made 26 to 59 attempts at lagging
followers before, and none after. Reads from the archive still stay with the replica that has downloaded the blocks.

**A leader with a backlog.** In the same audit, a view began in the handovers of a shutdown and completed after the
restart, so no ranking applied. Its leader had 4.4 million commands to execute, reported `ready`, and answered nothing
for 15 s. Now a leader is not `ready` while it is 50,000 writes behind a peer or executes entries that are only on disk.
After 200 ms of trailing a follower by that many, it hands over. The successor is ahead, so the rule cannot send the
leadership straight back. In the simulator, a write then completes within 500 ms instead of timing out. Neither change
has been measured on separate machines.

## What remains

- Execution of the missed log gains at about 1.5 times the write rate, on one saturated thread. The replica votes
  meanwhile, but is not `ready`.
- A restart reads all of the unexecuted log. With 2 GB of it, that took 8 s.
- A disk below the compressed rate makes its replica fetch pages for good. With one follower at 30 MiB/s and another at
  48 MiB/s, the median rose by 50 and 120% in two runs.
