# The plan of `accept-loss` omitted a shorter archived log

- **Found by:** an independent tester (a model).
- **Symptom:** The archive had writes of a later log, which the plan did not name because the kept log was longer.
- **Cause:** It compared positions of two logs that had forked.
- **Fix:** Only the kept log and its predecessors are compared by position. Every other log is named.
- **Test:** `test_plan_names_a_shorter_archived_log_that_the_kept_one_never_knew`.
