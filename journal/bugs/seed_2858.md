# A trimmed gap after an unlinked segment stays missing

- **Found by:** The simulator, in seed 2858. The request hash chain introduced the unlinked state.
- **Symptom:** After an accepted loss, with an archive, a replica lacked 63 history entries until the run ended, and
  archived nothing after them. It logged `history_repair_failed` with "only the missing position 103 can tie it to this
  one". It went on voting and executing, and its peers lacked nothing.
- **Cause,** from the trace and the code: The peers have trimmed the gap, so the replica gives it up with the segments
  before it. Those must first be compared with the archive, but an inherited segment before a gap is unreadable until
  the gap is filled.
- **Fix:** Such a gap is not given up, but copied from the archive. The segment is then linked, and can be trimmed.
- **Cost:** The replica downloads entries that its retention then deletes.
- **Test:** `RequestHashChainTest.GapAfterAnUnlinkedSegmentIsFilledFromTheArchive`. The seed was not run again with its
  original schedule.
