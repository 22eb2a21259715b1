# After an undeclared program change, no backup restored and no disk could be replaced

- **Found by:** An independent tester (a model).
- **Symptom:** The cluster served, but a restore and an empty disk stopped with `was logged by program`.
- **Cause:** The replicas had executed the earlier program's writes on the evidence of their execution hashes. Their
  newest checkpoint preceded those writes, and neither a backup nor an empty disk has the hashes.
- **Fix:** A replica takes a checkpoint once it has committed such a write, and then drops the write from its
  log in memory. The first fix lacked the second part, which CI showed: an empty disk fetched the write from there unless
  every replica had reported that checkpoint.
- **Limit:** A restore to a position before that checkpoint still needs the earlier program, or the declaration.
- **Side effect:** That checkpoint raced with the next write of `test_sweep_example_opens_an_existing_ledger`, which needs
  that write in the log. The test now waits for the checkpoint first, and has the same assertions.
- **Test:** `test_undeclared_program_change.py`, two former expected failures.
