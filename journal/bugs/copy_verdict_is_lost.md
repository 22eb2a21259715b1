# A copy lost its verdict after a start with a shorter write-ahead log

- **Found by:** A tester model, on real processes. One case is a regression of
  [an earlier fix](stale_copy_verdict_after_lost_wal.md).
- **Symptom:** An old copy was judged, started once with an older `wal/` (or with none, if 0.2.0 had judged it), and got
  its own back, with reboots in between. It then voted as an original, and an acknowledged write was lost.
- **Cause:** The intermediate start lowered `judged_sequence`. The checksum of the judged log was missing or overwritten,
  so the longer log counted as progress.
- **Fix:** No start lowers `judged_sequence`. The replica lowers it once it participates and has a new durable record.
- **Cost:** One blocking write of `identity.origin` at that time. After a crash before it, the verdict applies once more.
- **Tests:** `test_copy_verdict_outlasts_a_start_with_an_older_wal` and `HoldsForALogThatReturnsAfterAShorterOne`. Two
  cases of `StoredTrustTest` now report the new record through `set_high_water_mark()`, as a replica does.
