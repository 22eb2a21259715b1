# The fork audit blocked the rebuild of a checkpoint

- **Found by:** A tester model, on the audit.
- **Symptom:** A replica with a damaged state file, and a checkpoint before a fork of 0.2.0, never became ready.
- **Cause:** The audit waited for execution to reach the fork, execution for the rebuild, and the rebuild for the
  audit.
- **Fix:** The audit covers the positions that the replica has, and runs again for the rest.
- **Cost:** A replica that is behind such a fork repeats the download.
- **Test:** `CheckpointBeforeTheForkIsAuditedWithoutExecution`. It fails without the fix.
