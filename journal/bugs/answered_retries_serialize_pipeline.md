# A pipeline took a commit for each old retry between other commands

- **Found by:** An independent tester (a model). Release 0.4.0 has it too.
- **Symptom:** Of 500 old retries that alternated with 500 reads or new writes, 30% got `TIMEOUT` at a delay of 4 ms.
- **Cause:** Skipped retries are answered, so each command between them is resubmitted in a segment of its own. After 65 skips a
  stream wants a new ID, and submitted no dependent segment until it was idle.
- **Fix:** Resubmissions may still follow each other. Only new commands wait, so the stream becomes idle as before. The tester's
  pipelines take 2 log entries instead of about 200.
- **Not chosen:** Counting rounds instead of skipped commands, after which two streams would displace each other for 64 commits.
- **Test:** `OldRetriesBetweenReadsTakeFewCommits`, which took 109 round trips without the fix.
