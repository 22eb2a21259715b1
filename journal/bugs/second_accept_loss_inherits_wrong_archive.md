# A second accept-loss inherited from the wrong log

Found by a tester model. The new log took the abandoned log as its parent.

Cause: the parent was the newest replaced ID that had a fork.

Fix: the parent is the log that `history/bounds` records. Bounds of an earlier release name none, so the replica
compares its oldest entry with each candidate. The same record ends the limit of 16 predecessors.

A wrong fork that 0.2.0 has already written needs an [audit](wrong_fork_of_an_earlier_release.md).

Tests: `ParentIsTheComparedLogAndNotTheNewestReplacedOne`, `UpgradeChoosesTheParentByComparison`,
`ParentThatTheLineageNoLongerListsIsFound`.

All three were seen to fail with a build in which the parent is the newest replaced log.
