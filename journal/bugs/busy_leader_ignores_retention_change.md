# A busy leader never logged a changed retention limit

- **Found by:** An independent tester (a model).
- **Symptom:** Five seconds after a majority ran with `dedup.retention_commands = 0`, a debit was still forgotten, and
  its retry executed again. ID periods did not end under load either.
- **Cause:** `Leader::propose_control_batch` waited until execution had reached the current end of the log, which never
  happens under saturation. It also waited for room below `max_uncommitted_bytes`.
- **Fix:** It waits only for the start of its view and for its own previous control batch, and for room in the
  write-ahead log. This covers retention, forced expiry and the end of a period.
- **Cost:** One small entry may exceed `max_uncommitted_bytes`.
- **Test:** `Scenario.LeaderWithALastingBacklogLogsAChangedRetention`.
