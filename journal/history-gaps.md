# Saving the log before a history gap

## Problem

A transferred checkpoint replaces the write-ahead log before it. If every peer's history lacks a range, that log may hold
its last copy, above the replica's commit point. The simulator found this in [seed 40297](bugs/seed_40297.md), and two
scenarios still lost the entry after the first fix: one with a full disk, and one with a replaced disk.

## Options

| Option | Result |
|---|---|
| Peers retain their log for the replica, and heartbeats announce gaps (c6b2515) | It fails when the peer loses its log too. It caused two further bugs, and took up to twice `wal.max_bytes`. Deleted |
| Wait until the gap closes | After a real loss, no replica could catch up. Not built |
| Commit the uncommitted entries | A follower's unsynced entries may be in another order than the leader's. Not built |
| Keep the old checkpoint and log, and replay them later | It needs a second state on the disk and in memory. Not built |
| Execute the log speculatively, store its writes as an orphan, and adopt what the request hash proves | Chosen. One file, only at a gap |

## Design

- **The storage engine starts the save,** when a fetched checkpoint has a gap. So it covers every cause of a transfer: a
  catch-up, an unreadable log and the replacement of a damaged checkpoint. A transfer without a gap costs nothing more.
- **The publication waits** for the orphan and for the committed entries' segments. A crash before it leaves the old
  checkpoint and log, and the save repeats.
- **`speculative_memory_bytes` does not apply** during the save, since no commit would release memory.
  `protocol.max_uncommitted_bytes` still bounds the entries.
- **There is one proof:** the orphan's request hash at a position equals this log's, which covers the whole prefix. At the
  end of a gap, the next segment or the checkpoint has that hash. Inside a gap, it is that hash minus the terms of the later
  positions' deduplication records.
- **Equal branches were a proof before.** They held for committed orphans, but would accept reordered unsynced entries.
  Different branches still refuse an entry.
- **Comparing each entry with its own record** would accept an entry after a reordered pair, with a wrong stored hash. It
  also needs the oldest records, which expire first.
- **The suffix is `.uncommitted.orphan`.** With plain `.orphan`, the file could replace a committed orphan of the same
  range, and `restore` and `accept-loss` would count its writes.

## An unreachable replica

A transfer across a gap needed every peer's answer, so two of three replicas committed nothing while the third was
unreachable (`MajorityCommitsAcrossAGapWhileTheLastCopyIs*`). Skipping a gap and reporting a loss are now separate decisions:

- **A majority's answers suffice to skip.** That deletes nothing on the unreachable replica, which saves its own log when it
  returns. The search for the gap's end calls only the peers that answered, since each call to another could take 4 s.
- **Only every peer's answer makes a range lost.** Until then, the archiver does not pass it.
- **The cost:** the unreachable replica may have the entry only in its write-ahead log, before its checkpoint, because its
  history is damaged too. The lagging replica could have executed that log. This needs damage on every replica that had the
  entry, which is a majority.

## Wrong guesses

- **That an unproven orphan stays on the disk.** A trim deletes it. With expired deduplication records and trimmed peers, only
  the archive has a hash that proves it (`ArchiveProvesTheLastCopyOfAnEntry`). The adoption now uses that hash, and precedes
  the report of a loss, which lets the trim pass the gap.
- **That only damage blocks execution for `protocol.disk_stall_timeout_ms`.** A slow checkpoint does too, and truncated the
  saved log (`SlowCheckpointDoesNotTruncateTheSavedLog`). Without known damage, the save now waits for the blocked entry.
- **That the existing random faults reach a gap.** None of 200 seeds did, and seed 40297 no longer does. The first version
  of the fault `damage_only_executed_copy` led to no adoption either: the followers learned the commit point from a
  heartbeat. With the peers two log segments ahead, 6 of 400 seeds adopted saved entries.
- **That only a lost range is a gap.** With that fault, one of those 400 seeds lost an entry. The peers had given up
  archiving it, and then reported it as trimmed. A trimmed range now starts the save too, and does not delete its orphan.
- **That a peer which cannot serve a position lacks it.** It may not have executed its log or adopted its orphan yet, so seed
  1465 at 9a98dff got `ERR` for an entry that was readable later. A distinct error for each such state would have left the
  exponential search for a gap's end, which skips a peer's short segment. Instead, each replica publishes the ranges on which its
  own repair has failed (`history.absence`), and a loss is their intersection (`SkippedRangeTest`).
- **That an orphan is adopted only where no committed copy exists.** It is adopted after any failed repair. In seed 294 at
  0e8a853e the archive was unmounted for 115 ms, and the orphan had another attempt of one request, 8.4 ms earlier. The archiver's
  comparison then failed for good, and so did the backfill, which trims only compared segments. An adopted entry now gets its
  archived time, and the adoption waits during an outage (`OrphanTimeTest`). Adopting only the archive's gaps was not built: it
  changes which ranges a replica reports as absent. Nor was a comparison without times, which would leave replicas with different ones.

## Limits

- If the position after an orphan is on no replica and not in the archive, and its record has expired, the orphan is not
  proven. A majority has then lost that position.
- The request hash does not cover an entry's time. If a follower's unsynced log has another attempt of the same request at
  the same position and in the same view, the adopted entry has that attempt's time, unless it is archived. If an unreachable
  peer has the committed entry and archives it later, one of the two replicas reports a conflict with the archive.
- A replica whose own checkpoint is damaged beyond a rebuild cannot execute its log, and so cannot save it.
