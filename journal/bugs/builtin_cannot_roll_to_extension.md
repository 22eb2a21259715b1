# `cidrel` and a compatible extension ignored each other

- **Found by:** An independent tester (a model).
- **Symptom:** A rolling restart to the first extension stopped all commits, although both were declared compatible.
- **Cause:** An own program never logged as `builtin`, so the setting `program` always differed.
- **Fix:** From cluster version 3 on, it logs as `builtin` while none of its own writes is enabled, unless an own
  program with the enabled commands is listed.
- **Test:** `ProgramIdentityTest.ExtensionLogsAsTheLedgerUntilItsCommandIsEnabled`.
