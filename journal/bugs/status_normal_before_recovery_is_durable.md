# The status showed a replacement as normal too early

Found by reading, after a tester model noted that two pages count a replacement as failed until it is `normal` and until
it is ready. It was not shown on processes.

**Cause.** A replica is normal as soon as it has copied the log, but until that is flushed, a restart recovers again. An
operator who waited only for `normal` could replace the next disk too early.

**Fix.** `cidrel status` shows `recovering` until the copied log is durable. Both statements now hold.

**Test.** `Scenario.RecoveredReplicaIsNotReadyBeforeItsLogIsDurable`.

Its assertions on the state fail for all three seeds if `status` ignores `is_recovery_durable`.
