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

Still open: a directory without an intact file is accepted, which covers 0.1.0 and a backup from before the first
checkpoint. Segments name no log, so single segments copied from another log of the same cluster are accepted too.
