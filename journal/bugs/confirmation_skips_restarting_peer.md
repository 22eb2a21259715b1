# `confirm-disk` took effect before any peer had recorded its incarnation

- **Found by:** the simulator, in one of 100 seeds.
- **Symptom:** After a power loss and a rollback, a replica registered an incarnation under which it had already been normal.
- **Cause:** So that a [peer with a shutdown record](confirmed_disk_shares_incarnation_with_original.md) causes no wait, every restarting peer counted
  as a recorder. After a power loss, that is each of them.
- **Fix:** Only a peer that reports such a record, in a `ShutdownWait`, counts without its reply.
- **Regression:** At first only a peer that reached none of its shutdown peers sent that message. A tester made `confirm-disk` time out beside one
  that reached some: `ConfirmationDoesNotWaitForAPeerThatReachesOneOfItsShutdownPeers`.
- **Test:** `ConfirmationWaitsUntilARestartingPeerHasRecordedItsIncarnation` failed without the fix.
