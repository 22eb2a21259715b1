# A switch back after a takeover lost log entries on every voter

- **Found by:** An independent tester (a model).
- **Symptom:** `set-voters` accepted former voters that had just discarded their state. They entered without the
  history, and declared 23,860 entries lost that three learners held. Conversely, a current learner was not ready
  after an `accept-loss` until the new log had outgrown the abandoned one.
- **Cause:** A learner compared the sources' index in the new log with its own in the abandoned one, and stayed ready
  for a second. Voters also [asked no learner](voters_ignore_history_of_learners.md).
- **Fix:** A learner forgets its progress whenever it changes its log or holds abandoned entries.
- **Cost:** None.
- **Test:** `FormerVoterWithALongerLogIsNotReadyBeforeItHasTheNewOne`.
