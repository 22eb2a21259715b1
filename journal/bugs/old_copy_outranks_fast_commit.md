# An old copy outvoted a fast commit

- **Found by:** A tester model, on a204583.
- **Symptom:** Three replicas resumed from an old copy, a current copy and an original, without an acknowledged write.
- **Cause:** Only a majority of copies resumed, and the view change took an entry's absence from an old copy as proof
  that it had not committed.
- **Fix:** All copies resume with a durable flag. Without a majority of unflagged logs, the view change reads every log
  and keeps the longest sequence that a fast quorum may have voted for, if at most f doubtful disks are old. Two
  contradictory candidates need `accept-loss`. The rule is checked by enumeration against its definition; the Promela
  model has no old disks.
- **Cost:** All replicas must stay up until the renewal is confirmed. Copies of a crashed cluster can be ambiguous
  although none is old; that happened in none of 1,200 simulated moves after crashes under load, with the default
  quorum.
- **Test:** `OldDiskScenario.OldCopyDoesNotOutvoteAFastCommit` and `CopiedLogsTest`.
- **Tried without success:** Nothing.
