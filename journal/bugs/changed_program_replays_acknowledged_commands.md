# A program with changed logic rewrites acknowledged replies (open)

Found by a tester model. After a clean stop, all nodes started a new version of an own state machine, with the same name.
An acknowledged `not_found` became `ok`, and the command took effect.

**Cause.** A start executes the log after the checkpoint again, and has no recorded replies to compare. A restore or a
rebuild does compare them.

**Why it is open.** The manual now forbids changing what a command does, but nothing detects it. No fix was tried in code.

- Detection needs a durable hash of each reply before it is sent. A replica flushes a batch before it executes it, so
  every commit would need a second flush.
- A checkpoint at a clean stop would cover the reported case. It helps neither after a crash, nor on a replica that stops
  before it learns of the last commit, which would then diverge. It also changes every stop of every cluster, and there
  was no time to test that.

**Test.** `ChangedProgramTest.KnownIssueReplayWithChangedLogicRewritesAnAcknowledgedReply` is an expected failure. It
replays one entry on the storage, without processes.
