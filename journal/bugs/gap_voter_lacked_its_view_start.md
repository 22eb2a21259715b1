# A replica that entered a view after a gap did not store the view's start

- **Found by:** Reading, as the remainder of [an earlier fix](follower_lacks_its_view_start.md).
- **Symptom:** Stopped within a round trip, it could not tell its view from one that a rolled-back leader had reused.
- **Cause:** Only `install_view` stored the leader's view history.
- **Fix:** A vote after a gap waits for that history, and the join stores it.
- **Limits:** A replica that restarts before the join needs the history from the leader again.
- **Test:** `ViewEnteredAfterAGapIsStoredWithItsStart`.
