# `accept-loss` kept less than the plan that it had shown

- **Found by:** an independent tester (a model), twice.
- **Symptom:** The plan kept the entries after a member's gap. The confirmed command gave them up if that member had stopped
  meanwhile, or filled its gap between the survey and the copy.
- **Cause:** The replicas remembered only the name of the shown source. And any failure of the first page counted as a differing hash.
  So a source that was emptied between the two commands passed too.
- **Fix:** The replicas remember the view and the last index that the shown plan keeps, and a confirmation that reaches less is refused.
  Only a holder's explicit answer counts as another log, and any other failure refuses. The source refuses a plan that is longer than its log.
- **Cost:** One more run of the command after such a change. The record is in memory, so it ends if every reachable replica restarts.
  The entries after a gap are then [saved](abandoned_writes_were_saved_in_part.md) when their holder returns.
- **Test:** `test_confirmed_loss_keeps_all_that_the_shown_plan_keeps`. `test_gap_entries.py` fails if a failed first page
  counts as another log, and if the shown plan omits the entries after the gap.
