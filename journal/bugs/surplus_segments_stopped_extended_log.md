# An extended write-ahead log got no segment until its surplus ones were removed

- **Found by:** An independent tester (a model).
- **Symptom:** Commits stopped for 2 s for each surplus segment.
- **Cause:** A needed segment started a trim in place of an allocation, but a trim recycles nothing beyond `wal.max_bytes`.
- **Fix:** The trim goes first only below that size.
- **Test:** `ExtendedLogGrowsWhileSurplusSegmentsAreRemoved`.
