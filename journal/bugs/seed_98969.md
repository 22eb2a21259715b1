# A crash during a discard yields a false damage report

**Open.** The simulator found it. A replica that crashes after the write-ahead log has recorded a discard, but before
its checkpoint is removed, reports its old reference segments as damaged. It then discards them again. No write or reply
is affected. [Fault testing](../fault-testing.md) has the trace.

The seed passes now, but I changed nothing on that path, so its schedule has presumably moved. Appending the empty
`IndexRecord` later would remove the cause, but a crash in between would then leave the old log's index without a
checkpoint, and a replay would take those entries as committed. I read that path and did not try it.

`LossScenario.KnownIssueCrashDuringADiscardReportsReferenceSegmentsAsDamaged` scripts that crash, and expects the
failure.
