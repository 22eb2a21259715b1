# One lost entry stopped archiving and trimming

Found by a tester model. After one flipped bit in the only copy, 11,000 later entries stayed unarchived.

Cause: the archiver always continued at the first unarchived position.

Fix: it uploads up to the damage, and skips what the repair has found on no replica and in no archive. Trimming renames
that segment to `.damaged` and deletes nothing of it. If the entry returns, the check before its trim uploads it.

Test: `LostEntryStopsNeitherArchivingNorTrimming`.

It was seen to fail with a build in which the archiver skips no lost entry.
