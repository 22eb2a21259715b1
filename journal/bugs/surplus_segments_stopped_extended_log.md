# An extended write-ahead log got no segment until its surplus ones were removed

- **Found by:** An independent tester (a model).
- **Symptom:** Commits stopped for 2 s for each surplus segment.
- **Cause:** A needed segment started a trim in place of an allocation, but a trim recycles nothing beyond `wal.max_bytes`.
- **Fix:** The trim goes first only below that size.
- **Test:** `ExtendedLogGrowsWhileSurplusSegmentsAreRemoved`.
- **Also seed 13921** of cd7ae363, built with g++ 12, which had stayed undiagnosed. Its restarted follower had 48 segments for a limit of 32, and met
  this condition throughout its stall of 5 s. The seed passes with this fix alone, but the fix also shifts the schedule. So a second run enabled it only
  in the middle of the stall, after an identical trace; the follower then caught up, and the seed passed.
