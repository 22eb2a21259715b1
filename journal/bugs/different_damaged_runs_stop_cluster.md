# Different damage on each replica stopped the cluster

Found by a tester model. With a trimmed history and a damaged deduplication run on each replica, none executed, although
every record was intact somewhere. After `accept-loss`, retries took effect again.

**Cause.** A peer helped only with a file of the same digest, or with a wholly intact checkpoint.

**Fix.** The salvage asks the peers for the records of each lost block, by key prefix and position, from whatever runs
hold them. A peer answers only if it can prove that it has all of them: its checkpoint covers the positions, and with a
window it is not newer than the caller's, since it may have dropped records that the caller's replay needs. The replica
with the newest checkpoint then recovers first, and the others transfer it.

**Test.** `PeerRepairTest.DamagedRunsOfPeersSupplyTheLostRecords`.
