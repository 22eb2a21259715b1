# An outdated copy of the archive at the same path

Found by a tester model. After an older copy was mounted, replicas trimmed 300 entries that it lacked.

Cause: trimming trusted `archived_position`. A listing before each trim had already closed this case, but a listed
object could still be truncated or damaged.

Fix: each trim looks its entries up, downloads and compares them, and uploads what is missing. Cost: each replica
downloads each object a second time, on one connection. The rules are in [the archive's
journal](../archive.md#proof-in-place-of-trust).

Tests: `ObjectThatIsDamagedAfterItsComparisonIsReplacedBeforeTrim`, `OutdatedCopyAtTheSamePathIsCompletedBeforeTrim`,
and `test_no_step_loses_or_mixes_entries`, whose seed 2 fails on 0.2.0 at this step.
