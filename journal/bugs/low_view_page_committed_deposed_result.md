# A cut-off minority acknowledged a write after a page with too low a view

- **Found by:** An independent tester (a model), from the limit that [an earlier fix](checkpoint_with_low_view.md) had left.
- **Symptom:** Two debits of one balance were acknowledged, and a follower stopped as `diverged` without an old disk.
- **Cause:** A replica that lost power 15 ms after a view's first commit replayed that commit point with the previous view. A
  follower of the deposed leader took its page, and reported the new commit point in the old view. The proxy applied it to the
  deposed leader's result at that index.
- **Fix:** Both ends.
  - A follower reports to proxies only the commit point of its leader's syncs and its view's acknowledgements. This alone prevents the loss,
    whatever the source's release.
  - A replay takes the view of the last committed entry, and the last normal view also for an incomplete disk. A view's
    installation indexes the entries that it commits at once, unless their last key has its view.
  - A leader that has no majority no longer makes a follower with later commits stop.
- **Wrong guess:** That no loss follows because a minority commits nothing. The proxy's rule needs only one replica's word.
- **Rejected:** The stored view as the label. It would claim that a view has started, and a replay drops a damaged log below its
  checkpoint's view.
- **Cost:** One index record for each poll of an installation that commits entries of earlier views.
- **Tests:** `FollowerReportsNoCommitPointThatOnlyAPageHasRaised`, `ReplayOfAnIncompleteDiskKeepsTheViewOfUnindexedCommits`,
  `ReplayDuringAViewChangeKeepsTheViewOfTheLastCommittedEntry`.
