# The repair deleted segments on a peer's report

Suspected by a reviewing model, and reproduced in a unit test. A replica with a large retention limit missed a range
that its peers had trimmed. It then deleted all its earlier segments, which were the last copy.

Cause: the repair closed the gap by trimming, whatever the replica's own limit.

Fix: a trimmed page names the peer's limit. The replica deletes earlier segments only if its own limit is no larger, and
with an archive only after comparing them. Otherwise it keeps them, and fills the gap from the archive if there is one.
Cost: without an archive the gap stays until retention reaches it.

Test: `ReplicaWithALargerLimitKeepsItsSegmentsAndBecomesReady`.
