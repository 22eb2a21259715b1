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
- **The 17th attempt:** A lineage lists 16 IDs, so it no longer named the serving log, and both logs could serve. After eight failures, a full list now gives up the ID of the
  attempt before the last. `SeventeenthAttemptNamesTheLogThatHasServed` failed without that. An absent acceptor of the omitted attempt no longer joins by itself, and
  further IDs from several partial attempts can still displace the serving log's. An independent tester (a model) saw the first, twice; the second was not tested.
- **Tests:** `TakeoverThatHasFailedThreeTimesIsUndone`, `SourceOfTwoFailedTakeoversDoesNotOutrankALongerLog` and
  `UncommittedWriteOfAFailedLossDoesNotRaiseTheRankOfItsSource`, which each failed without their fix.

## The source's own view is lost (open)

- **Found by:** The second tester, on real processes.
- **Symptoms:**
  1. An old voter returned with an acknowledged write after its stored commit point. The repeated command listed that batch as given up, but did not refuse as it does
     without a failed attempt (`KnownIssueSourceOfAFailedTakeoverOutranksUnconfirmedEntries`).
  2. Two empty replicas established a log without its source, and one became the source of a second failed attempt. It then outranked the first source, which had
     all 10 writes (`KnownIssueEmptySourceOfAFailedLossOutranksAnEarlierSource`). The code before the fix above does the same.
- **Cause:** An attempt overwrites its source's `last_normal_view`. The fix above recovers only an upper bound.
- **Why no other bound works:** The status is the same whether or not the source had installed a later view, or epoch, that dropped the other log's further entries. If
  it had, the source must win, and otherwise the other log.
- **Tried:** The lower bound, the view of the source's last entry. It fixed both scenarios, and 175 others of lineages and losses passed. It was not kept: by reading, a damaged
  disk with a later view and a shorter log would win, and `bind_plan_to_preview` would refuse a repeated command, whose view is then below the preview's. Neither was run.
- **Not tried:** Storing the earlier view with the unestablished lineage, which changes a format.
