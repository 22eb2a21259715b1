# Messages that were false or missed the cause

A tester model found them, in [the check of operator mistakes](../operator-mistakes.md). I reproduced three.

**`the disk is an old one` after a restore.** A new disk of the first leader counts as old if a peer has already synced
an entry, and a restored state is entry 1. The test now compares with the disk's own sync point.
`test_restored_disk_is_not_reported_as_old` shows it.

**`accept-loss` on formatted and restored replicas** said that the cluster recovers, though it never starts. It now
points to `cidrel status`, which names the cause
(`test_accept_loss_promises_no_recovery_of_formatted_and_restored_replicas`).

**`backup` against 0.1.0** said that no majority is reachable. It now names the release, as `accept-loss` already did.
This has no test, since the tests have no binary of 0.1.0.

`backup` with a reordered list of replicas already named the mismatch. I did not try an old proxy.
