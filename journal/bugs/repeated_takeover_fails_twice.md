# A takeover that had failed twice was never undone, and outranked longer logs

- **Found by:** An independent tester (a model), on real processes, with four scripts.
- **Symptoms:**
  1. After two failed runs of `accept-loss --voters`, the standby did not return to the serving voters. A later restart during a partition completed the takeover,
     which gave up 100 acknowledged writes.
  2. A third run kept the stale log of the first two runs' source, although running voters had executed more. Its preview listed no loss.
  3. After one failed run, the command no longer refused beside a running member that had committed more.
- **Cause:** Each attempt adds an epoch, and lists the previous attempt's `log_id` as replaced. `may_abandon_accepted_loss` took that ID for a log with entries.
  The plan discounted one epoch only, and the checks of `loss_report.cc` none.
- **Fix:** An acceptor may list one unknown ID for each epoch between the serving one and its own, unless its membership shows that one of them has served. It
  must still hold no entry of a later epoch. While its log is not established, its status reports the highest view of the last epoch that has served as
  `last_normal_view`. So the plan and every check rank it alike. The simulator's checkers still get the stored view.
- **Wrong guess:** That a failed attempt adds no entry. A second tester (a model) showed that its source orders clients' writes, so only a committed entry now
  proves that an epoch has served.
- **Rejected:** Omitting the failed attempt's ID from the plan. A majority may have established that log unseen, and must then join the new one.
- **Limits:** A lineage lists 16 IDs, so the 17th failed attempt in a row no longer names the serving log. Among logs with the same commit point, the plan still prefers
  the earlier source to one with more unconfirmed entries, and lists those as given up.
- **Tests:** `TakeoverThatHasFailedThreeTimesIsUndone`, `SourceOfTwoFailedTakeoversDoesNotOutrankALongerLog` and
  `UncommittedWriteOfAFailedLossDoesNotRaiseTheRankOfItsSource`, which each failed without their fix.
