# Undo logs of large transactions exceeded the memory limit

Found by a tester model. With delayed followers, transactions of 64 operations took replicas beyond their limit.

**Cause.** The undo and redo logs of uncommitted entries, here 130 times their payload, were not counted.

**Fix.** They count toward the bound of [read_replies_exceed_memory_limit](read_replies_exceed_memory_limit.md). One
entry can still exceed it, since its effects are known only after its execution.

**Test.** `SpeculationBoundTest.UndoLogsPauseExecutionUntilTheyCommit`.
