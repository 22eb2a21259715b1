# A state transfer drops the last copy of an entry (open)

- **Found by:** The simulator, in seed 40297: three replicas, and `wal.catch_up_bytes = 0`.
- **Symptom:** The cluster never converged, because every history lacked the positions 202 to 207. All replicas kept
  committing, and logged that no replica has an intact copy.
- **Cause:** Only r1 had executed the indexes 107 to 109, and its checkpoint covered them when their history segment was
  truncated. r0 lagged at index 65 and never had them. r2 was down, with its sync point at 109 and its commit point at 106.
  Peers are asked only for their history, so r0 took the range for lost. When r2 rejoined, the others had trimmed their
  logs. It also logged `history_lost`, and adopted the checkpoint at index 165, which dropped its unexecuted entries.
- **Within the promises:** Yes. One copy of these entries was destroyed, and a crash destroys none. Promise 12 of the
  [guarantees](../../docs/guarantees.md) applies, since another replica had the data, and promise 10 forbids deleting it.
- **Limits:** With the default `wal.catch_up_bytes`, the peers keep up to 64 GiB of log for such a replica, which then
  executes its entries. The scenario loses nothing with that default.
- **Test:** `KnownIssueTransferDropsTheLastCopyOfAnEntry` is an expected failure. It damages one file, on one replica.
- **Fixes considered, none built:**
  - Execute the own log before adopting a checkpoint. Entries above the commit point may have been replaced in a later
    view, and the trimmed peers no longer have the log hashes that would prove them. The replica would have to check the
    executed entries against the history's hash chain instead.
  - Keep the write-ahead log while the history has a gap. That preserves the bytes, but they yield positions and replies
    only together with the old checkpoint, so it needs that too, and a repair that replays them.
  - Make the transfer wait while any range is missing. After a real loss, no lagging replica could then ever catch up.
  - Trim the log only once a majority has the entries in its history. That prevents the case, but changes when every
    replica frees space, and needs a new field in the protocol.
