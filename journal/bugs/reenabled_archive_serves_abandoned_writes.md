# An archive that was enabled again served abandoned writes

Found by a tester model. Positions that were trimmed without the archive came from the replaced log. Later checks had
turned that into `ERR`, where `TRIMMED` is true.

Cause: the fork inherited every trimmed position from the newest replaced log.

Fix: a start without an archive clears the record of the compared log, so nothing is inherited.

Test: `EntriesThatWereTrimmedWithoutTheArchiveAreNotInherited`.

`test_no_step_loses_or_mixes_entries` was [seen to fail](../archive-lifecycle-test.md) at this bug on 0.2.0.
