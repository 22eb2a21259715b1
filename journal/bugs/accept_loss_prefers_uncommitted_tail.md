# accept-loss preferred a deposed leader's uncommitted entries to a later checkpoint

- **Found by:** A tester model, on real processes. With two renewals it was a regression: such logs had been refused.
- **Symptom:** One replica had lost `wal/` and another its disk. `accept-loss` resumed from a deposed leader's longer log,
  and dropped acknowledged writes that an intact checkpoint held.
- **Cause:** A disk without its write-ahead log reported only its epoch as its last normal view, so length decided.
- **Fix:** A recovering replica reports at least the view of its last committed entry; a log of an earlier view cannot
  have that entry. The checkpoint's commit view would be wrong: a lagging replica learns of old commits in later views.
  In a tie, a disk that names its log is preferred. No format or message changes.
- **Second fix:** A deposed leader of a view between that of the entry and that of its commit still ranked higher. The source
  must now have the same log hash at the highest reported commit point. That case has only a unit test.
- **Tests:** `test_accept_loss_prefers_a_later_checkpoint_to_an_uncommitted_tail` and
  `PrefersACommittedEntryToADeposedLeaderOfALaterView`.
