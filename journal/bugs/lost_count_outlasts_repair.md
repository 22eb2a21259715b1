# The count of lost entries stayed after their repair

- **Found by:** The simulator, in 2 of 450 seeds, which timed out waiting for a whole history.
- **Cause:** Only a step of the repair updated the count, and none runs while nothing is missing. A later gap of the same size would
  then not have delayed readiness.
- **Fix:** The gaps are cleared once nothing is missing.
- **Test:** `RepairResetsTheLostCount`. It fails without the fix.
