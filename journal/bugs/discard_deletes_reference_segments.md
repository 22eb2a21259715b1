# A discard deletes reference segments (open)

- **Found by:** Reading the code, during [the fix for full segments](accept_loss_deletes_last_intact_history.md).
- **Symptom:** After `accept-loss`, a replica that discards its state deletes the entries in its reference segments. If
  the new log keeps those entries and its other copies are damaged, they are lost.
- **Cause:** A reference segment points into the write-ahead log, whose index the discard clears. Only full segments
  become orphans.
- **Why it is open:** There was no time. The segments would have to be converted before the discard.
- **Test:** `ReferenceSegmentTest.KnownIssueDiscardKeepsOnlyFullSegmentsAsOrphans` expects the failure. It shows the
  deletion, and does not damage the other copies.
