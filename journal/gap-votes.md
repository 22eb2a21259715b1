# Votes after a gap

**Problem.** A follower acknowledged only a contiguous log. When a majority needed a replica that had been away, nothing
committed until it had fetched its whole gap: 3.1 to 4.8 s after a zone's return at 300,000 commands/s. A
[faster fetch](catch-up.md) shortens that, but it still grows with the absence.

## Options

| Option | Result |
|---|---|
| Acknowledge, and change nothing else | Loses commits. The replica's old log enters a view change, which then drops the entry (`BUG_LOG_SENT_WITH_GAP`) |
| The candidate joins one log's prefix to another's suffix | Not built. A chain of several partial logs may be needed, and every rebuild rule, with its unconfirmed and copied logs, would need a second form |
| Install the view at once, and drop the old uncommitted entries | Loses commits. The replica may be one of the f+1 holders of an entry whose commit it never learned (`BUG_GAP_DROPS_OWN_LOG`) |
| **Keep the old log, store the suffix beside it, and send no log until they are joined** | Chosen. To the other replicas it is one that has installed the view and is slow to answer, so no rebuild rule changes |

Withholding the log could deadlock if a gap could not be filled. The anchor is committed, so every majority has a replica
that acknowledged it. That one holds the prefix, or has a gap with a smaller anchor, so the smallest gap can always be
filled. The holder may not know of the commit, so heartbeats carry the anchor.

The price is that a view change which needs this replica waits for its fetch. Commits would have waited for it anyway.
But a needless vote would turn a prompt failover into a slow one, so the replica starts only when commits have stopped and
too few other voters are alive. For the same reason it takes no second anchor: that would drop acknowledged entries
(`BUG_GAP_ANCHOR_MOVES`).

## What the checks found

- The model's first counterexample: after the join, the replica was still changing to the same view, and installed that
  view's first log over the entries that it had acknowledged. The code restarts the role at the join.
- The suffix's first record keeps all later pages from being released. At `wal.max_bytes` the suffix is therefore written
  again, at most once for twice its size in pages.
- The suffix may hold the last copy of an entry, and a transfer saves only the contiguous log. At first a replica with a
  suffix therefore skipped no history that its peers had lost. That stopped commits in about 1 of 2,000 seeds, each time for a
  range far before the suffix, whose last copy was often in the replica's own saved log. The anchor now stores a lower bound of its
  position, and the replica waits only for a later range. Saving the suffix would need the state at the anchor, which no peer has.
- A replacement seemed never to finish its backfill in 1 of 2,000 seeds. That was the simulator: it charges a task for all of
  its reads at the task's start, so one repair step that began during 0.5 s of slow reads lasted 46 s, beyond the end of all
  faults. That fault now has an end time.

`spec/README.md` has the bounds of the model. The simulator's `fail_during_catch_up` opens gaps and then applies its random
faults.

## Limits

The suffix is in memory, and ends at 256 MiB by default, which is about 4 s at 300,000 commands/s. A rebooted machine's disk
is unconfirmed, so a zone that lost power still fetches first.
