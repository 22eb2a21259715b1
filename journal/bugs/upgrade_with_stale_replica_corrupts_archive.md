# A stale replica archived its abandoned writes at an upgrade

Found by a tester model. A replica that had missed an `accept-loss` of 0.1.0 started first, and forked. The current log
then inherited that fork.

Cause: it archived under a derived ID that no peer had confirmed, and the current log guessed its parent. The renewal of
derived IDs had closed this case, but such a replica still uploaded to log 0.

Fix: a replica with a derived ID does not use the archive, and a parent needs proof.

Tests: `UnconfirmedUpgradeUploadsNothing`, `ParentIsTheComparedLogAndNotTheNewestReplacedOne`.

The first was seen to fail, for five of its six seeds, with a build that archives under a derived ID.
The second was seen to fail with a build in which the parent is the newest replaced log.
