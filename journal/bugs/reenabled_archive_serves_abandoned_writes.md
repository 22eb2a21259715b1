# An archive that was enabled again served abandoned writes

Found by a tester model. Positions that were trimmed without the archive came from the replaced log. Later checks had
turned that into `ERR`, where `TRIMMED` is true.

Cause: the fork inherited every trimmed position from the newest replaced log.

Fix: a start without an archive clears the record of the compared log, so nothing is inherited.

Test: `EntriesThatWereTrimmedWithoutTheArchiveAreNotInherited`.
