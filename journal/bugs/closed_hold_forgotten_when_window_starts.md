# A closed hold was forgotten when the first window was set

Found by a tester model. Five writes after its capture, a retried `LEDGER.HOLD` opened a second hold.

**Cause.** Closing a hold renews its ID only once a window has been set, so the first threshold expired earlier holds by
their opening position.

**Fix.** A control batch of version 4 that sets the first window W at position p stores a change at p + W, so nothing
expires before. Control batches of versions 2 and 3 execute as they did, and so existing logs replay alike. Pruning now
keeps p, which a rebuild from the history needs. Cost: a first window frees space W writes later. A window that an
earlier release has set is not repaired.

Two proposals, an unlimited window and later W, would need no new rule. One entry was preferred, since it is exact and
changes nothing for a new cluster.

**Tests.** `DedupWindowTest.HoldThatClosedBeforeTheFirstWindowLastsThatWindow`,
`DedupWindowTest.ControlBatchOfVersion3ExpiresIdsAtOnce`, `DedupWindowPruningTest.FirstChangePositionSurvivesPruning`.
Some simulator seeds set their window at the first restarts.
