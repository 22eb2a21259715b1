# A program with changed logic rewrote acknowledged replies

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

**Second fix.** No reply waits for its record, so a crash loses the records of the last milliseconds, and a follower has
none for entries that it has not executed. Each batch now [names its program](../program-identity.md), and a replica
stops at another program's write unless a record confirms it.

**Tests.** `ChangedProgramTest`, `RestoreProgramTest`, `test_changed_program.py` and
`test_program_with_changed_logic_cannot_replay_acknowledged_writes`.
