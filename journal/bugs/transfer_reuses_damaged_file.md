# A transfer that reused a damaged file ended the replica

Found by a tester model. After `transfer_finished` the replica exited with `state-... is damaged or truncated`.

**Cause.** A transfer reuses local files by their recorded digest, and a failed load was fatal.

**Fix.** After a failed load the replica looks for the damaged files, and repairs them as it does at a start. It still
exits if every file is intact.

**Test.** `PeerRepairTest.DamageFoundByTheLoadAfterATransferIsRepaired`.
