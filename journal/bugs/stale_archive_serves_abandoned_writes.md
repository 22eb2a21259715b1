# An outdated archive served the replaced log

Found by a tester model. Replicas accepted a copy from before an `accept-loss`, because the replaced log reached their
position.

Cause: neither the check at a move nor the lookup knew which archived log the replica had compared.

Fix: `history/bounds` records that log, and both use it. The replicas now refuse the copy.

Test: `MoveToACopyWithOnlyTheReplacedLogIsRefused`.

It was seen to fail with a build in which any log passes the check at a move.
