# A lagging replica forked too early

Found by a tester model. One damaged object made a lagging replica fork at position 117, which hid all later objects of
the parent.

Cause: a log had one fork, and the first replica to upload chose it.

Fix: each replica adds a fork for what it has compared itself, and the forks add up. At the upgrade, a replica compares
the parent's last entry with its own log, and inherits up to it if they are equal. That restored an archive which 0.2.0
had left in this state. It needs one entry that both hold.

Tests: `ForkOfALaggingReplicaHidesNoObjectOfTheParent`, `UpgradeExposesTheObjectsThatAnEarlyForkHid`.

Both were seen to fail with a build that writes one fork for each log.
