# The archive at peak

## The problem

One thread uploaded a whole segment, downloaded it again and compared it, on a new connection each time. A store that gives
a connection 88 MB/s then allows at most 44 MB/s. Readers shared a cache of two whole segments, and waited for the store
on the RPC threads that also serve the tail. Against a mock store on loopback, release 0.1.0 showed:

| Case | 0.1.0 | Now |
|---|---|---|
| Bytes that three readers download, for each that they read (4 MB segments) | 5.6 | 1.09 |
| A tail read while 40 readers wait for a silent store | Over 9 s | Answered |
| `verify` when every second request gets 503 | Fails | Passes |
| A frozen object | `TIMEOUT`, which clients retry | `ERR` |
| Archiving after `accept-loss` | Stops until objects are moved manually | Continues |

## Uploads

An object of 8 MiB that compresses to 5.6 MB costs two requests of 30 ms and two transfers of 64 ms. So 8 connections
allow 240 MB/s before any CPU time. Two runs on a busy machine gave 105 and 106 MB/s, or 830,000 entries/s, against the
600,000 that were the goal. A third gave 250,000, because the shared disk took no more than that.

| Option | Verdict |
|---|---|
| Multipart uploads of large objects | No gaps between objects, but a crash leaves billed parts, and a directory gains nothing. Not built |
| Trusting the upload's checksum | Halves the traffic, but the comparison also finds another log's entries. Not built |
| Each replica uploads a share | Needs agreed boundaries, and a dead replica leaves a gap in every round. Not built |
| **Small objects on 8 threads, in rounds** | Chosen |

A round either compares or uploads, so nothing is uploaded behind an object that has not been compared. Objects are built in
memory from the entries, so they depend neither on free disk space nor on the local format. The cost is that a crash can
leave a gap before the newest objects. I considered hiding gaps near the end from `verify`, but that would hide lost objects
too. It waits 3 s instead.

Those runs had no write-ahead log, and so no pauses from the disk scheduler. I first reported the size of a round as the
backlog. A small round then crawled at the base share while the lag grew unseen: 47 MB were uploaded in 30 s, during 5.6
million writes. Now the backlog is the time that a position takes to reach the archive. With one replica at 120,000 writes/s
on a busy machine, `benchmarks/history/measure_archive_lag.py` showed a flat lag of 300,000 to 700,000 entries.

### Through real processes

One replica, two proxies, the generator and the mock shared 8 cores, at 600,000 commands/s. The archive kept up, but commands failed. The
library's benchmark had hidden the cause, since it has no reference segments. The archive read the log once to upload and once to compare,
and each page of 1 MiB read about as much again around it.

| Build, one run each | Disk reads in a round, MB/s | p50 | p99 | Failed commands | Unarchived entries |
|---|---|---|---|---|---|
| Before | 500 to 550 | 112 ms | 2.0 s | 283,080 | 2.7 to 5.7 million |
| The download is compared with the hash of the upload | 295 to 335 | 8.3 ms | 830 ms | 0 | 1.3 to 4.2 million |
| Also pages of 2.5 MiB | 160 to 300 | 3.6 ms | 44 ms | 0 | 1.8 to 4.6 million |

The uploader no longer decompresses its own object. Every other replica still compares the entries before it trims them. The disk share
still swings between 0.15 and 1, because the lag is measured once a round.

Three replicas on one disk, beside a load average of 40, did **not** keep up at that rate. The lag grew from 8 to 11 million entries in
one run. In another, the replicas themselves fell behind, and the archive afterwards drained at about 500,000 entries/s. Twice the peak is
480,000. Three readers then downloaded 1.09 times what they read. Several replicas with a disk each have not been measured.

On the 28 million entries of an earlier run, with the first build:

| Case | Result |
|---|---|
| Three readers of 200,000 entries each, in pages of 100, 1,000 and 10,000 | 1.11 times the stored bytes downloaded; 41,000 to 124,000 entries/s each |
| Three readers of 3,000 entries each | 1.42 times |
| The slowest of 2,740 tail reads while 40 readers wait for a silent store | 18 ms, against 15 ms before the silence |
| A missing and a frozen object | `ERR` within 0.2 s |
| `restore`, killed after 3 of 5 million entries, with 503 for 5% of the requests | The second attempt downloaded 2.01 million |
| `verify` under the same errors | Passes, at 206,000 entries/s, which is slower than the peak writes them |

## Reads

A larger cache of whole objects would still cost 8 MiB for a read of one page. So a replica fetches the index, and then the
blocks. It reads ahead by half of what was read in sequence, which bounds the waste. The proxy keeps archive reads on one
replica, since the nearest one changes with every measurement.

More threads would only move the number of readers at which the tail stalls. Now a replica answers "loading" at once, and
the proxy asks again. `restore` and `verify` use one connection, and read 220,000 entries/s.

## Accepted losses

Deleting the abandoned objects would need a further permission, fails under Object Lock, and destroys their last copy.

My first design kept one sequence of forks, which every reader followed, so that none needed a lineage. That assumed that the
newest `accept-loss` is the real one. Trials of operator mistakes disproved it: after an `accept-loss` on unmounted disks, or on
a staging copy, the real cluster served the fork's entries. And a second restore with one configuration archived nothing,
while `restore --archive-of` returned the first one's writes.

Now each log writes only to its own directory, and its fork names its parent. Replicas follow their own lineage. The tools
cannot know which log is real, so they ask. A fork is written at the first upload, when everything before has been compared.
Written at once, by a replica with an empty disk, it could hide entries that the others have already trimmed.

## What only a real server showed

SeaweedFS answers 400 to a `max-keys` of 100,000, which the mock accepted. I first blamed `start-after`, wrongly.

## An archive that loses objects

An emptied archive looked like one whose objects had expired, so `LOG.READ` said `TRIMMED`. And trimming relied on a
comparison that could be days old.

| Option | Verdict |
|---|---|
| A marker in the archive with its first position | Lost with the objects |
| **Each replica records the last position that it deleted without an archive** | Chosen. Any later position must be in the archive. A replaced disk learns it from its peers |

Nothing tells a lifecycle rule from a loss, so the rule needs `log.archive_expires`. Each trim now lists its objects first, and
the scrub lists all that the disk still has. Uploading the stored entries again and then trimming would be wrong: an empty
mount point accepts the uploads, and the real archive later hides them. So trimming also needs the newest deleted entry.

The first version uploaded to an emptied archive under a second fork. That fork hid the lost objects when they were copied
back. A fork now needs the entry before it.

## Proof in place of trust

Testers lost or mixed entries in eleven ways, with two causes: trimming trusted a stored position, and a log guessed its parent.
Each earlier guard had closed one case. Two rules replace them.

**An entry is deleted only after a reader's lookup has found it, and its download is equal.** A listing alone misses a truncated or
damaged object. The cost is a second download by each replica, on one connection; I have not measured it at peak.

**A log inherits only with proof.** `history/bounds` records the archived log that the replica has compared, and a fork states just
that. Every fork is then true, so forks can add up, and their order does not matter. The log's own directory comes first, so nothing hides
it. Where the record is missing, as after an upgrade, an equal entry is the proof, together with the request hash if both have one.

| Option | Verdict |
|---|---|
| List the forks again after an upload | Still races |
| Record the kept position in the lineage | Covers only `accept-loss`, and only 16 predecessors |
| Compare at each change of the log, without a record | Fails when the replica has trimmed all that the parent holds |
| **The record, with a comparison where it is missing** | Chosen |

## Receipts

Each replica downloaded each object twice, the second time on one connection. A receipt in the log would need an execution version,
and could not expire, so a replica that trims days later would trust an old comparison. Replicas instead ask each other for receipts,
and download the object if there is none. A unit test shows at most two downloads for five replicas. The rate is not measured.

Conversions shared the thread that trims, at a share of the disk that was fixed when each began. That may be why trimming once stopped
for 20 s without an archive; it was found by reading, and not reproduced. They now have their own thread.

## A replacement skips archived entries

A replacement copied all that its peers' disks held, which takes an estimated 13 hours for a day's history. It now asks one peer through
which position that peer has verified the archive, lists those objects itself, and trims them without a copy.

| Option | Why not |
|---|---|
| Trust the listing alone | An object may have been uploaded, and never read back |
| Download each object, as a trim does | That is the same 5 TB |
| Skip without a retention limit too | Such a replica promises to delete nothing |
| Skip with `log.archive_expires` too | Once every disk is replaced, an entry could expire within the limit |

The cost: if all disks are replaced in turn, the skipped objects never get their second verification. The time for a day's history is
not measured; the listing needs about 6,000 requests.

That cost [lost entries](bugs/replaced_disks_trust_damaged_archive.md), so the skip was removed.
