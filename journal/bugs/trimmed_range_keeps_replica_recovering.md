# A range that the peers had trimmed kept a replica recovering

Found by a tester model. A replica without a retention limit returned, and never became ready.

Cause: it could neither trim the range nor fetch it from the archive.

Fix: it fetches the range from the archive. Without one, or during an outage, the range no longer counts against
readiness.

Tests: `ReplicaWithoutALimitFetchesItFromTheArchive`, `ReplicaWithALargerLimitKeepsItsSegmentsAndBecomesReady`.

The first was seen to fail with a build in which the repair does not ask the archive.
