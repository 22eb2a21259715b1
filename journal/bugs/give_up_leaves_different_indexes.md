# Giving up request IDs left reachable replicas with different indexes

- **Found by:** A tester model.
- **Symptom:** With different damage on each replica, `REQUEST.GET` knew 0 of 3,000 IDs under some leaders and 2,766 under
  others, in 4 of 24 runs. The source also gave up IDs that were intact on every peer.
- **Cause:** A peer's periodic salvage could precede its transfer. It took the source's incomplete run for complete, and kept
  its own intact blocks. One damaged block also failed a peer's whole reply, of up to 1 MiB.
- **Fix:** The manifest counts the accepted losses of IDs, and a peer supplies records only to a checkpoint with the same
  count. A reply now ends at a damaged block, and the caller asks the other peers for that block, or skips it.
- **Cost:** The manifest has version 4.
- **Tests:** `PeerRepairTest.CheckpointWithGivenUpIdsSuppliesNoRecordsToAnEarlierOne` and
  `PeerRepairTest.DamagedBlockOfAPeerHidesOnlyItsOwnRecords`.
