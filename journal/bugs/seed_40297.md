# A state transfer drops the last copy of an entry

- **Found by:** The simulator, in seed 40297: three replicas, and `wal.catch_up_bytes = 0`.
- **Symptom:** The cluster never converged, because every history lacked the positions 202 to 207. All replicas kept
  committing, and logged that no replica has an intact copy.
- **Cause:** Only r1 had executed the indexes 107 to 109, and its checkpoint covered them when their history segment was
  truncated. r0 lagged at index 65 and never had them. r2 was down, with its sync point at 109 and its commit point at 106.
  Peers are asked only for their history, so r0 took the range for lost. When r2 rejoined, the others had trimmed their
  logs. It also logged `history_lost`, and adopted the checkpoint at index 165, which dropped its unexecuted entries.
  That breaks the promises 10 and 12 of the [guarantees](../../docs/guarantees.md).
- **Fix:** A replica [saves its own log](../history-gaps.md) before it skips a gap.
- **First fix,** of which only the third point remains: A replica whose entries may be the last copies can still fetch and execute them.
  - `wal.catch_up_bytes` does not apply to the entries after the newest checkpoint of a majority.
  - A checkpoint whose transfer skipped entries is no copy of them. Its replica sends that index as
    `Heartbeat::history_gap_index` (message version 7) until its history is complete. For a peer below that index, every
    replica keeps the oldest segments that the peer lacks, up to twice `wal.max_bytes`, and trims the middle of its log.
  - A transfer skips a range only once every peer is known to lack the next log entry, and local execution has ended or
    stalled.
  - Only sealed segments are retained. They do not count toward `wal.max_bytes`, and they stay within the existing third
    of the free space above the reserve, so the retention cannot stop commits.
- **Its cost:** Up to twice `wal.max_bytes`, plus the log after the majority's checkpoint, beyond `wal.catch_up_bytes`. After
  a real loss, a transfer across the gap needs every peer's answers, and the replica first
  executes the retained log.
- **Tests:** `TransferKeepsTheLastCopyOfAnEntry`, `LastCopyOfAnEntrySurvivesARestartAndATrimmedLog`,
  `TransferSkipsNoEntryUntilEveryPeerHasRefusedTheLog` and the seed fail without the fix.
- **What failed:**
  - The first version lost the entry in 3 of 9 runs. `History::get_missing_count()` was briefly 0 after each new segment,
    whose entries the catalog counted before the durable position covered them. It now counts through that segment.
  - A Boolean gap flag, set during every transfer, made `RepeatedTransferKeepsTheLoadedRuns` fail in 10 of 12 seeds: a
    slow replica executed the retained log before each adoption, and did not catch up. With the index, which only a
    skipped range or a start sets, all 12 pass.
- **What it left open:** If half of that third of the free space was too small for the segments, they were trimmed and the entry was lost
  as before (`TransferKeepsTheLastCopyOfAnEntryAfterAFullDisk`). The second of these options is the present fix:
  - Keep the segments at the reserve too. A full disk could then stop a connected majority until the third replica
    returns.
  - Execute the own log without a peer's. Entries above the commit point may have been replaced in a later view, so the
    replica would have to check the executed entries against the history's hash chain.
  - Keep the own write-ahead log while the history has a gap. The entries yield positions and replies only together with
    the old checkpoint, so it needs that too, and a repair that replays them.
  - Make the transfer wait while any range is missing. After a real loss, no lagging replica could then ever catch up.
