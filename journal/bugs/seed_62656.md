# A replica's fork and its backfill wait for each other

- **Found by:** The simulator, in seed 62656 on 312e1be.
- **Symptom:** r2 was down during an accepted loss, joined the new log, and needed a state transfer. It then kept 249
  history entries missing and archived nothing, with `history_archive_failing` at 1. Its repair logged `this replica has
  yet to record its fork in the archive`. The other replicas went on archiving, and no entry was lost.
- **Cause:** The transfer left a gap after position 231, inside the replaced log's object of the positions 195 to 244,
  and the peers had trimmed the gap. Before it records its fork, `Archiver::plan_inheritance` compares that object with
  the local entries. It checks only that the first one is readable, so the comparison fails at the gap in every round.
  `HistoryRepair::give_up_range` would trim the gap, but `ArchiveChecker::find_archived_end` fails without the fork. That
  error returns before `repair_range` tries to copy the gap from the archive. The archive outages are not needed.
- **Effect:** The replica cannot trim, so its disk fills. The gap counts as unavailable, which does not block readiness.
  A restart does not help.
- **Workaround:** Restart that replica with a `log.retention_bytes` above its peers'. It then copies the gap from the
  archive, records its fork, and trims. This was tried only in the unit test.
- **Fix:** None; it was found too late for a change to the archiver. Two candidates, neither tried: end the comparison
  before the first missing position, as `ArchiveChecker::compare_object` does, or let `repair_range` go on to the archive
  while the fork is unrecorded.
- **Test:** `KnownIssueForkAndBackfillWaitForEachOther`, an expected failure. If its gap begins at an object's boundary,
  the replica recovers by itself.
