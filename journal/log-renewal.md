# A new `log_id` without an operator

## Problem

Two kinds of start cannot prove that their positions are unused: copies of most disks, which may be snapshots, and directories
of 0.1.0, whose upgrade may have been rolled back. Both must resume unaided and lose nothing, yet not share a `log_id` with the
history that they may have abandoned.

## Options

Only the last was built. The others were judged from the code.

| Option | Verdict |
|---|---|
| One replica runs `accept-loss` by itself | It starts from one log, which can lack a fast commit. It makes lagging replicas discard their state, and lets a returning disk erase writes that no operator gave up. Incarnations allow only 4,096 epochs |
| A founding round | It needs every replica, and an upgrade must work with a majority |
| The ID as a log entry | Replicas would exchange disk marks under the shared ID until it commits, and checkpoints would have to carry it |
| **Change the ID within the epoch** | Chosen |

Views, entries, incarnations and promises all stay, so to the protocol a change of ID is a short partition, and the ordinary view
change keeps fast commits. That view change also decides the ID. Its leader records the renewal point, and a follower stores it
no later than the view. A commit therefore implies a majority whose ID is final. Before that the ID is pending: replicas may
leave it, and no checkpoint, archive object or `identity.lineage` names it. A copy of a pending disk draws another.
`ReplicaRestartsJustAfterItHasLeftItsOwnPendingLogId` covers the restart that an earlier version refused.

A legitimate late replica cannot have a commit point beyond the renewal point, or have been normal in its view or a later one.
A disk that does comes from the abandoned history, and stops.

## What failed

`RenewalScenario` crashes up to five random replicas within the first milliseconds of a renewal.

- 4 of 80 seeds failed. A copy that had resumed in memory counted toward the majority that makes another copy
  recover, but a crash turns it into a copy again. It now counts only once it has flushed a record.
- In 1 of 80, one replica kept a final ID that the majority had not taken. A replica without commits under its ID now joins a
  sibling that a majority serves from a later view.
- On real processes, 3 of 60 upgrades stopped a replica. It had drawn a lower ID just after a majority had resumed under
  another pending one, which it took for a foreign log. A pending ID no longer counts as served.

A lineage lists 16 IDs, which an idle cluster with an `fsGroup` exhausts in 17 restarts. Its checkpoint would then look foreign,
and its archive unrelated. So a full list accepts any checkpoint before the renewal point, whose hash the write-ahead log still
checks, and an idle log with 8 predecessors adds its archive fork without waiting for an upload.

## What remains

- A move changes the ID although nothing was lost. Publishing the renewal's position would let consumers continue by themselves.
- An abandoned disk that ran on without a commit or a view change passes as a late one. Its disk marks can make a peer recover.
