# Damaged bounds hid the archive

Found by a tester model. A single replica with a damaged `history/bounds` stayed `recovering`, and archived nothing.

Cause: the repair never asked the archive for a missing range. A special case for the oldest range had closed the
script, but a deleted segment was still not rebuilt.

Fix: the repair asks the archive for any range that no peer's disk has. The special case is gone.

Tests: `DeletedSegmentIsRebuiltFromTheArchive`, `LostForkIsWrittenAgainAfterAComparison`,
`ArchiveReplacesTheBoundsThatEveryReplicaHasLost`.

The first was seen to fail with a build in which the repair does not ask the archive.
