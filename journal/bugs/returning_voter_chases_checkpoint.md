# A voter with a long abandoned log did not rejoin under a light load

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** At 30 writes a second, no old voter rejoined in 40 s.
- **Cause:** Before its discard it needs a checkpoint with all that the new log has kept of its state. It bounded that by the peers' last
  index, which rose before each requested checkpoint was written.
- **Fix:** A checkpoint whose last entry is of a later epoch suffices, since that entry follows every kept one.
- **Rejected:** Keeping the first bound. A lagging peer may be the first that the replica hears.
- **Test:** `ReplacementTest.WithAnEntryOfALaterEpochSuffices`, which fails without the fix. A scenario with a light load passed without the fix too, and was dropped.
