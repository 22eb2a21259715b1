# A replica with the smallest log memory did not catch up

- **Found by:** A tester model.
- **Symptom:** With `protocol.log_memory_bytes = 1024` and 650 writes of 4 KB a second, a replica stayed `recovering`.
- **Cause:** A page was a twelfth of that setting, at least 4 KiB, so each entry took a call of its own.
- **Fix:** A page holds at least 32 entries of the observed size, up to 512 KiB. A stream may therefore buffer 6 MiB,
  whatever the setting.
- **Test:** `LogStreamScenario.SmallestLogMemoryStillYieldsPagesOfManyEntries`.
