# Orphans left no room for a recovery

Found by a tester model. A replica without manifests set its whole history aside, downloaded the same entries beside it,
and filled its disk.

**Cause.** An orphan was deleted only once the catalog had its positions, and staged segments enter the catalog after
the whole transfer.

**Fix.** An orphan is also deleted once its positions are staged on the same disk. The entries are still downloaded
again.

**Test.** `HistoryTest.OrphansAreDeletedOnceTheirEntriesAreStaged`.
