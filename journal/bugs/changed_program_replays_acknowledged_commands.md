# A program with changed logic rewrote acknowledged replies (partly open)

Found by a tester model. After a clean stop, all nodes started a new version of an own state machine, with the same name.
An acknowledged `not_found` became `ok`, and the command took effect.

**Cause.** A start executes the log after the checkpoint again, and had no recorded replies to compare.

**Fix.** `StateHashLog` records the state hash after each executed entry. A replay that gets another hash
for the same log stops before it commits that entry, and so does a `restore` from the data directory. The records
[outlast a transfer or a rebuild](accept_loss_replays_answered_retries.md).

**Cost.** 24 bytes for each entry, a background write at most every 2 ms, and a flush each second. The effect on latency
was not measured. A nondeterministic state machine no longer restarts unnoticed.

**Rejected.** A checkpoint at each clean stop does not help after a crash. One hash for the end of the log fails too
late, when changed replies are in the history or in a checkpoint.

**Still open.** No reply waits for its record. A crash loses the records of the last milliseconds, and a power loss
those since the last flush. A follower also has none for entries that it had not yet executed, which includes all that
it missed while it was stopped. Closing this needs a majority to execute and flush before each reply. Refusing every
changed program after a crash would also refuse the one that fixes the crash.

Two smaller fixes were designed, and not built. Writing the leader's record before its reply protects only a single
replica, since another one may lead after the crash and has no record. Refusing another executable while the log has
unrecorded entries would stop every rolling upgrade under load, and would still miss the entries that a replica fetches.

**Tests.** `ChangedProgramTest` and `test_program_with_changed_logic_cannot_replay_acknowledged_writes`.
`KnownIssueChangedLogicRewritesAReplyFromJustBeforeACrash` is an expected failure.
