# Incarnations of aborted recoveries

## Problem

A replica takes incarnation 1, restarts and takes 2, and loses its disk before any peer has stored either.
Its next recovery takes 1 and ends. A delayed request then carries 2 to a peer. The replica cannot tell that
from a later disk of its own, so it recovers again. The simulator had by then replaced f more disks, as the
promises allow, and the cluster stopped until `accept-loss`.

## Options

| Option | Verdict |
|---|---|
| Count the replica as failed until it has its highest incarnation | In place for a while. An operator cannot observe that condition, so it only narrowed the promise. |
| Adopt the higher number without a recovery | An old disk would do the same, and vote without what its successor had voted for. Not built. |
| Recover only if a peer has a disk mark of the higher incarnation | A recovered replica votes before its first mark is recorded, which leaves a window. Not built. |
| Never count the replica's own disk when choosing | The first incarnation can reach one peer, which the second recovery asks and the third does not. Not built. |
| Have f+1 peers record incarnation n before taking n+1 | Chosen. |

The last is the write-back of a quorum read. Whoever sent n+1 had made n known to every later recovery, which
therefore takes at least n+1. Two recoveries may take the same number, as before, but only if the earlier never
voted. Nothing is relaxed: a higher incarnation still makes a replica recover, and now proves an old disk.
The cost is one more round of the same request and reply, in each recovery.

The range of incarnations after an accepted loss now follows the epoch of the replies' highest view. It used to
follow the other replicas' incarnations, which the write-back does not cover.

## Checks

`spec/incarnations.pml` holds for 3 and 5 replicas, and fails within 321 states under the old rule. A size
with a second fault of the second replica also held, with 4.7 million states, and is too slow for CI. The simulator
checks at each event that a normal replica has the highest incarnation that it ever took.

Wrong guess: that the model would also fail if replies from superseded incarnations counted. With five replicas
and only two that lose disks, the other members of the quorum still know the number. That rule is not checked
by this model.
