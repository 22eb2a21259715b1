# `accept-loss` skipped a replica that was still loading

A tester model saw it once: the only replica with data was still loading its disk, and the confirmed command kept
position 0.

**Cause.** A starting replica refuses status calls, and every failed call counted as an unreachable replica.

**Fix.** The command changes nothing while a replica's process answers without a status. One that does not answer at all
still counts as unreachable, as the plan says.

**Test.** `test_accept_loss_waits_for_a_replica_that_is_loading_its_disk`.
