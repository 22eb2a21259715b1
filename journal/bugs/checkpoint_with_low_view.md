# A checkpoint could be labelled with too low a view

- **Found by:** A review of a204583, by reading.
- **Symptom:** Not seen. A replica that restarts during a view change or a recovery can label entries with an earlier
  view than the one that committed them.
- **Cause:** A sync marker stores the commit point without its view.
- **Fix:** None for the label, since no loss follows. A majority has promised the later view, so at most f replicas still act in the
  earlier one, and they commit nothing. Every later view change includes a log of the later view.
- **The false `diverged`:** A checkpoint cannot cause it. Adopting one restarts the recovery, whose new replies come from
  the later view. A page can: the recovery went on with the deposed leader, and stopped when its hash differed. A unit
  test showed that. After a page, a contradiction now counts only once a majority has confirmed the leader again.
- **Cost:** One more round of a recovery before a real contradiction.
- **Limits:** By reading, a follower of the deposed leader could stop likewise until its restart, if it takes such a page
  from a recovering peer and hears no replica of the later view. That was not reproduced.
- **Test:** `RecoveryTest.ContradictionAfterAPageCountsOnlyIfAMajorityConfirmsTheLeaderAgain`.
- **Tried without success:** A higher label was rejected by reading: a replay drops a log whose last normal view is
  below its checkpoint's.
