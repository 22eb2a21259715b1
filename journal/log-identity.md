# One identity for each history

## The problem

Release 0.1.0 told histories apart by the epoch in the view number, and a higher view always won. Three operator mistakes
broke that on real processes:

- A second `accept-loss` whose majority knew nothing of the first took the same epoch. When a member of the first
  returned with a higher view, the serving majority followed it and erased its own writes: positions 30, 1,010 and
  1,010 became 30, 0 and 0.
- Restored directories all start in view 0 at index 1, whatever they hold. A state transfer then put the majority's
  checkpoint on top of another history, and `LOG.READ` served that.
- Nothing told a consumer that positions were being used again.

Reading the code found siblings: a source that executes an `accept-loss` after the command has timed out and service has
resumed; a disk from before the cluster was formatted again; old copies of a majority's disks from before an
`accept-loss`; a history call that waits in a paused replica's socket and is answered before its first heartbeat; and a
backup that runs across an `accept-loss`.

## Options

| Option | Verdict |
|---|---|
| Random or wall-clock bits in the epoch | Unique, but a higher view still wins: half of all repetitions lose, or safety depends on a clock |
| The majority always wins, and the minority erases itself | Keeps the served writes, but erases what may be the last copy of others |
| A two-phase `accept-loss` | Closes the timed-out command, but not the repetition, whose majority has lost its record |
| A `log_id` in heartbeats only | A sync that overtakes its sender's heartbeat is judged by a stale ID |
| **A `log_id` on every message and storage call, and a list of the IDs that it replaces** | Chosen. It costs 8 bytes a message |

To a replica, a peer of another log looks like an empty disk, so no other part of the protocol had to change. A replica
leaves its log only for one that a majority has joined, and only if that names its ID as replaced or its own log is empty.
Otherwise it stops. Epochs still order the logs of one lineage. The ID on storage calls replaced the older rule that f
peers must confirm a replica's epoch before it serves them.

My first rule required that majority to be alive and serving. About 2 seeds in 1,000 then stalled: the new log had f+1
members, one failed, and the replicas that had been absent could not join. So a log now records that a majority has
joined it, and one member's word is enough, unless a majority serves the replica's own log. A late `accept-loss` never gets
that flag.

Two concurrent commands once stopped the only replica with data: the second had surveyed in the middle of the first. Now a
replica refuses a plan while its own log has a majority, and waits 10 s for the command to reach the others before it stops.

## Founding

Directories are formatted separately, yet need one ID that a later founding does not repeat.

| Option | Verdict |
|---|---|
| A hash of the cluster ID and the restored state | Formatting or restoring again repeats it. Used only for directories of 0.1.0, with the epoch |
| The hash of the first committed entry | Unknown to an idle cluster's clients, and checkpoints would have to carry it |
| The first leader draws it | Needs a ballot of its own, for a leader that dies at once |
| **Each draws one, and all take the lowest** | Chosen. Founding already waits for every replica; now it also waits until all show one ID |

Only directories with the same restored state take each other's IDs, so a mixed restore does not start, and says why. Serving
the majority's history would also be consistent, but the odd directory may be the newer one.

## The prefix under a transferred checkpoint

Directories of 0.1.0 that already differ get one ID, and a directory that has lost its write-ahead log has none. So a
transfer also compares the newest local history entry with the source's. Summing the request hashes of all fetched entries
would be a proof, but must decode every command, and fails where peers have trimmed. The weak spots that remain: nothing is
compared if no peer still has that position, and the same batch at the same position with the same reply hides an earlier
difference.

The lineage is the payload of the metadata record. So it changes atomically with the view, and a record without a payload
marks a directory of 0.1.0.

## Parts of another directory

A `checkpoint/` copied from another log looked like a finished transfer. Its replica won the view change, and the majority
adopted its state. A `log_id` in the manifest alone would miss backups of 0.1.0, and the checkpoints of a replaced log. But the
manifest's copy lies outside that directory and is written first, so a manifest ahead of it is foreign, and the replica refuses
to start. Without a copy, a checkpoint beyond the write-ahead log makes the disk incomplete, and recovery compares its hash.
That copy can be copied too, so the manifest names its log as well.

A `history/` of another log of the same cluster, copied to every replica, was served, and deduplication runs rebuilt from it
repeated a write. Now `history/log-id` names the log.

| Compare it with | Verdict |
|---|---|
| The lineage in the write-ahead log | It changes before the history does, so replaced IDs would have to pass, including a copy with the writes that were given up. And opening has already truncated the history by then |
| **The manifest's `log_id`** | Chosen. A start keeps the history only through the checkpoint, so equal IDs imply equal entries. The check precedes every change to the directory |

When the ID changes, the file is removed, the manifest is published, and the file is written again. A crash or a full disk
thus leaves no file rather than a wrong one, and the next start or checkpoint writes it. A manifest without a `log_id`, from a
restore or from 0.1.0, is identified by its log hash.

That left a directory without the file, and single segments.

## Branches

Segments copied from an earlier log of the same cluster were served, and a retry executed again. Each file needs its own
evidence, yet a prefix that a log inherits must stay valid.

| Option | Verdict |
|---|---|
| The `log_id` in each segment | Execution does not know it during a replay, and a replaced ID is valid only up to a position that nothing records |
| A hash chain across segments, anchored in the checkpoint | Exact, but one missing segment leaves all earlier ones unproven, and a copy with other boundaries must hash each entry |
| A local list of segment checksums | A durable write for each segment, and no help for archives, backups or transfers. Used only for the files of 0.1.0, listed once at the upgrade |
| **The log hash at each view's first write** | Chosen. It depends on the log alone, covers the whole prefix, and costs 24 bytes for each view with a write |

A checkpoint lists these branches. Pages carry theirs, so every copy inherits them from its source and no writer needs to
know the log. A stamp includes the position before its range, so a tool without a checkpoint compares neighbours. A state
transfer compares the two lists, which needs no entry from a peer and finds a difference behind an equal newest entry
(`EqualNewestEntryHidesNoEarlierDifference`). Batches of 0.1.0 begin no branch, since replicas replay different parts of them.

Siblings that reading found: a foreign `bounds` file trimmed the replica's own segments, and a foreign segment that sorted
first displaced an intact one. My first version forgot that a restore must end the last branch.

A guess that foreign log segments would always fail the hash check was wrong. Before the first checkpoint they are a whole,
consistent log: copied onto 2 of 3 replicas, they replaced all 300 acknowledged writes. `identity.lineage` now names the log
outside `wal/`. It is written after the log's record is durable, so a start also accepts a successor. A checkpoint with
abandoned writes is found by its last key, whose epoch is below that of a logged key at the same index or before.

## Inherited ranges

`accept-loss` keeps the source's uncommitted entries under their old keys. A segment of the replaced log that ends among those
few positions has a matching branch. To reproduce it, partition a proxy with one follower, send 20 writes, kill both, let the
others commit a checkpoint within those positions, and accept the loss on the follower. The copied segment (positions 8 to 13)
displaced the replica's own (8 to 33), and `LOG.READ` served it.

| Option | Verdict |
|---|---|
| A segment that reaches the new log's branch wins an overlap | Kept, but the copy was still served without that segment |
| New keys for the inherited entries | Changes the protocol |
| The request hash at both ends of each segment | A gap leaves earlier segments unproven, and a copy with other boundaries must decode each command |
| **The positions that a replica committed in a later epoch than that of their keys** | Chosen. One comparison for each batch |

The manifest lists these ranges with their epochs, and each segment records its writer's newest such epoch. A segment that ends in
a range with a lower epoch counts as damaged, so it stays on disk until a peer's copy replaces it. One that ends earlier lies in
the common prefix, and one that ends later has a conflicting branch. A replica's own segments pass, because it writes those
positions only after it has recorded the range.

The ranges differ between replicas: one that replays the log onto an empty disk inherits all of it. So a state transfer keeps the
local ranges for the local prefix, and a fetched segment gets the receiver's epoch. The cost is that such a replica also refuses a
valid older segment that an operator has copied from a peer, and fetches those entries instead. A restore clears the ranges.

## Upgrades

Every log of 0.1.0 with one cluster ID and epoch derives the same `log_id`. An upgrade that was rolled back and repeated
thus shared its archive directory with the first, and a restore yielded the abandoned writes. A disk of the first upgrade made
the healthy majority count as incomplete. Naming the archive by the first branch fixed only the former, so the derived ID is
now [renewed](log-renewal.md) before any vote. `accept-loss` refuses disks whose writes of 0.1.0 end at different positions,
and `identity.lineage` records the first branch, which exposes a foreign checkpoint of 0.1.0.

## Backups of 0.1.0

`verify` accepted a checkpoint with the history of another log. `restore` failed only if a write after the checkpoint got
another reply. These files name no log, so their content is compared.

| Option | Verdict |
|---|---|
| Look up each segment's newest entries in the deduplication runs | A backup's segment spans many checkpoints, and an equal newest entry hides an earlier difference |
| Require a record for every entry | Refuses sound backups: records expire, and a merge drops that of a reused ID |
| **Sum the entries' hashes, and compare with the checkpoint's request hash** | Chosen for a history from position 1. Exact with any retention limit |
| **The same sum over the positions that have a record** | Chosen for a trimmed history. One sequential pass over the runs, and a bit for each position |

A missing `history/log-id` is not reported. A backup without a checkpoint and one of 0.1.0 have none, a restore does not copy
it, and branches refuse another log's history without it.

## What remains

- The [chain of request hashes](bugs/foreign_segments_are_served.md) has since closed the cases of two successors, and of a
  segment that is copied into a backup. Entries of 0.2.0 are in the same position as those of 0.1.0.
- Files of 0.1.0 that were mixed before the upgrade, or inside its archives, are served. So are a backup's entries after its
  checkpoint, if their replies match, and those of a trimmed backup whose request IDs have expired. A run of request IDs is
  rebuilt from them only if its digest or the checkpoint's hash matches, unless the history is trimmed.
- A foreign disk of 0.1.0 with fewer writes than the upgraded log had looks like a lagging one.
- The `wal/` of a replaced log only makes a disk incomplete, since damage can have the same effect. If every replica has it,
  `accept-loss` offers that log, under its own `log_id`.
