# An option of a rolled-back upgrade stopped a later program

- **Found by:** An independent tester (a model), on this round's fixes.
- **Symptom:** The replica that had run the abandoned build refused every program of that version without the option.
- **Cause:** The record kept the option for good, and excused its absence by the program's version instead of the
  cluster's.
- **Fix:** An option binds once the cluster has its version. Until then, each start replaces its record. A manifest does
  not know that version, so it refuses only the removal of a flag of version 1, and any changed type.
  Later, manifests [got that version](checkpoint_binds_abandoned_option.md).
- **Test:** `BootstrapRecordTest.OptionBindsOnlyOnceItsVersionIsEnabled`.
