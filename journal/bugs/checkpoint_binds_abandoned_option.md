# A checkpoint bound the type of an option that was never enabled

- **Found by:** An independent tester (a model), in a test of the fix.
- **Symptom:** After a rollback without `upgrade finalize`, the replica refused the next build, whose option had another
  type.
- **Cause:** A manifest listed every option of its program.
- **Fix:** It lists only those of the [execution version that it records](old_program_restores_finalized_backup.md). So
  a restore also refuses the removal of an enabled option again.
- **Test:** `CheckpointBindsAnOptionOnlyOnceItsVersionIsEnabled`.
