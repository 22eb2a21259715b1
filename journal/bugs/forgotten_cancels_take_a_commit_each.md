# Pipelined cancels and lookups of forgotten IDs took one commit each

- **Found by:** Two independent testers (models), on real processes.
- **Symptom:** Of 1,000 pipelined `REQUEST.CANCEL ... SINCE 0` on links with 2 ms of delay, 88% got `TIMEOUT`. So did 96% of as many
  `REQUEST.GET` for IDs that had just expired.
- **Cause:** Such a cancel leaves no record, and such a lookup may be deferred on another replica. Neither is settled, so execution skips the rest
  of its pipeline, and answered only the retries among those.
- **Fix:** A skipped command without a record gets its `FORGOTTEN` or null while every earlier one of its segment has been answered. After a skipped
  write that answer would be out of order. No state changes, so it needs no version. Both pipelines now take 1 to 3 entries.
- **Tests:** `ForgottenCancelsOfAPipelineShareACommitUntilAWriteIsSkipped` and `LookupsOfExpiredIdsShareACommit`, which fail without the fix.
