# A replica's fork and its backfill waited for each other

- **Found by:** The simulator, in seed 62656 on 312e1be.
- **Symptom:** r2 was down during an accepted loss, joined the new log, and needed a state transfer. It then kept 249
  history entries missing and archived nothing, with `history_archive_failing` at 1. Its repair logged `this replica has
  yet to record its fork in the archive`. It could not trim, even after a restart. No entry was lost.
- **Cause:** The transfer left a gap after position 231, inside the replaced log's object of the positions 195 to 244,
  and the peers had trimmed the gap. Before it records its fork, `Archiver::plan_inheritance` compares that object with
  the local entries. It checked only that the first one is readable, so the comparison failed at the gap in every round.
  `HistoryRepair::give_up_range` would trim the gap, but needs the fork.
- **Sibling:** The comparison before a trim ended at a gap, but not at an unlinked segment, which becomes readable only
  once the gap after it is filled. The repair of that gap first compares the earlier segments, so it failed forever too.
- **Fix:** One rule: a comparison that a repair waits for ends before the first entry that awaits repair. Both use
  `SegmentCatalog::find_readable_end`. A fork still covers only compared entries.
- **Cost:** The replica forks at the gap even if a backfill could have filled it, as it already did for a gap at an
  object's boundary. It may then upload entries that the replaced log has too, unless a peer's fork covers them.
- **Tests:** `GapInsideParentObjectTest.ReplicaForksBeforeTheGap` and `ComparisonsEndBeforeAnUnlinkedSegment`. The second
  still failed with only the archiver changed. Seed 62656 passes.
