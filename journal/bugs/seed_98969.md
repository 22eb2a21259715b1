# A crash during a discard yielded a false damage report

The simulator found it. A replica that crashed after the write-ahead log had recorded a discard, but before its
checkpoint was removed, reported its old reference segments as damaged. No write or reply was affected.
[Fault testing](../fault-testing.md) has the trace.

**Fix.** The reference segments are [converted](discard_deletes_reference_segments.md) before the write-ahead log records
anything. The simulator no longer excuses that report.

**Test.** `LossScenario.CrashDuringADiscardReportsNoDamage`.
