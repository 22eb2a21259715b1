# A discard deleted reference segments

- **Found by:** Reading the code, during [the fix for full segments](accept_loss_deletes_last_intact_history.md).
- **Symptom:** After `accept-loss`, a replica that discarded its state deleted the entries in its reference segments, and
  those in no segment yet. If the new log kept those entries and its other copies were damaged, they were lost.
- **Cause:** A reference segment points into the write-ahead log, whose index the discard clears. Only full segments
  become orphans.
- **Fix:** Before it changes anything, the replica executes its committed entries, writes them to full segments, and
  converts its reference segments.
- **Cost:** It joins the new log later by the time of that copy, and waits while the disk has no room for it.
- **Second fix:** A tester model noted that damaged and unlinked reference segments were still deleted. So were orphaned
  ones. Their readable blocks now become full orphans, which need a proof before any use. The tests are
  `DiscardKeepsTheIntactBlocksOfADamagedSegment` and `DiscardKeepsTheEntriesOfOrphanedReferences`.
- **Tests:** `LossScenario.DiscardKeepsReferencedAndRecentEntriesAsOrphans`,
  `ReferenceSegmentTest.PreparedDiscardKeepsReferencedEntriesAsOrphans` and `DamagedSegmentDoesNotBlockADiscard`.
- **Review:** The scenario was later changed to accept a stored full segment within positions 1 to 10, which both logs
  share. A second model found it as strict: the 400 abandoned positions still need orphans, and all three seeds fail if
  a discard is not prepared.
