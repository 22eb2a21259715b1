# Pipelined cancels and lookups of forgotten IDs took one commit each

- **Found by:** Two independent testers (models), on real processes.
- **Symptom:** Of 1,000 pipelined `REQUEST.CANCEL ... SINCE 0` on links with 2 ms of delay, 88% got `TIMEOUT`. So did 96% of as many
  `REQUEST.GET` for IDs that had just expired.
- **Cause:** Such a cancel leaves no record, and such a lookup may be deferred on another replica. Neither is settled, so execution skips the rest
  of its pipeline, and answered only the retries among those.
- **Fix:** A skipped command without a record gets its `FORGOTTEN` or null while every earlier one of its segment has been answered. After a skipped
  write that answer would be out of order. No state changes, so it needs no version. Both pipelines now take 1 to 3 entries.
- **Tests:** `ForgottenCancelsOfAPipelineShareACommitUntilAWriteIsSkipped` and `LookupsOfExpiredIdsShareACommit`, which fail without the fix.

## `TIMEOUT` beside another pipeline (open)

- **Found by:** A third tester (a model). Release 0.4.0 has it too.
- **Symptom:** Two connections of one proxy alternated such cancels with credits, and half of the cancels got `TIMEOUT` at once.
- **Cause:** A resubmission takes the lowest known position of its commands. A delayed copy of it could cancel under that earlier window, so the
  proxy reports no `FORGOTTEN` for a command that was in such a batch.
- **Why it is open:** The proxy does not know the windows, so it has the same replies whether or not the earlier one covers `SINCE`. No fix was tried in code. One
  batch for each known position would avoid the case, but changes how all resubmissions are batched.
- **Test:** `KnownIssueSkippedCancelBesideAnOlderResubmissionGetsTimeout`.
