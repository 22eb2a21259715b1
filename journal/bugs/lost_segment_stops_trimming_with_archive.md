# A segment that every replica had lost stopped archiving and trimming

- **Found by:** A tester model, on [an earlier fix](lost_entry_stops_archiving.md).
- **Symptom:** Once the archive had objects after the gap, no later write was archived, nothing was trimmed, `backup` failed,
  and `LOG.READ` of the gap gave `TIMEOUT` instead of `ERR`.
- **Cause:** Each replica reported the absent object to its peers like an outage, so none concluded that the entry was lost.
- **Fix:** One rule: if the archive definitely lacks an untrimmed entry, the read ends as it does without an archive.
- **Cost:** None.
- **Test:** `SegmentThatEveryReplicaAndTheArchiveLackCountsAsLost`, which fails with the earlier code.
