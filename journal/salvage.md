# Salvage of damaged files

## Problem

Release 0.1.0 answered any damage at start-up by becoming an empty replica, which is right only while a
majority is intact. Three cases lost data that the disks still held:

- One flipped bit in a different checkpoint file on each replica made all of them delete their checkpoints.
- On a last disk, a bad bit in a deduplication run resumed at position 0, with the whole history beside it.
- A bad record for write 991 of 1,000 cleared the 990 before it: the replay checked only the newest sync marker.

## Checkpoints

| Option | Outcome |
|---|---|
| Move the damaged checkpoint aside and start empty | Rejected. Nothing is deleted, but every replica is incomplete, and the cluster needs an operator for damage that loses nothing. |
| Repair inside the blocking open | Rejected. A starting process refuses calls, so five damaged replicas wait for each other. |
| Keep the manifest published, vote, and hold execution | Chosen. The log still continues the checkpoint, so the disk is complete for the protocol. A running replica with a damaged run was already in this state, so the scrubber and the replacement by transfer serve both. |

The history is the last resort, because a replay costs the whole log. A deduplication run has a shortcut: its
records follow from each write's ID, command and reply, without execution, and only the keys of the bad
blocks are kept in memory. With a window, unpinning adds records that only execution yields, so the shortcut
counts only if it reproduces the digest.

A run without readable metadata gets the positions that no other run has. We first trusted each run's first and last
position for that, and the simulator found a divergence: a run rebuilt into another tier had left a hole in the merge of
its neighbors, so its next rebuild was empty. Only a run with one record for each position counts now.

Two things were missing from the disk:

- **The window's record** is in the state hash but not in the history, so a replay could never match the manifest.
  Reading it from the state files fails exactly when it matters, since a small state has one block. It is now in the manifest.
- **The manifest** differs between replicas and maps the log index to a position. It now has a copy, outside
  `checkpoint/`. The copy is written first: a full disk must not fail a publication that has taken effect.

Equal logs give equal files, and the largest file is the likeliest to be hit on several replicas. A bitwise
majority of three copies repairs that without knowing the format.

A running replica has a better source for a state file: its table. We first left that out, as a delay only. A
scenario then flipped a bit that loading never reads, on a last disk, and no peer could ever copy the checkpoint. Now
execution pauses while a background task writes the table. A fetcher also tells the source about an invalid copy.

## The write-ahead log

The prefix ends at the newest sync marker whose hash the keys give. Taking the entries before the first hole
would be wrong: a lost record may have replaced them in a later view, whose commit point would then cover them.
So the commit point comes from the verified marker too.

The same hash makes any source of keys safe, so replicas with different gaps fill each other's. They still count as
incomplete, because a gap may have held a vote above the last marker. `accept-loss` is needed, but gives up nothing known.

Rejected: applying the intact writes after an unreadable one, which would change their positions and replies; and
correcting single bits by trying all 4,096 of a sector against its checksum, which fixes only the example.

## The history

A test with one bad history block on a last disk found a further case. The empty replicas waited for each other's
copy forever, and the cluster never served. They now skip exactly the lost positions, found by an exponential search,
copy the rest, and become ready.

## Not covered

- An open hold that reused an expired ID stores whether the old record was above the floor when its batch began. The
  history has no batch boundaries, so a reuse within one batch of the floor fails the hash check, and the replica waits
  for a peer. The simulator found this in 4 of 250 seeds, while the replay still ignored every reuse. It damages all
  checkpoints at once only in seeds without a window.
- A replay starts at position 1. State files carry no position, so it cannot start from the intact older ones.
