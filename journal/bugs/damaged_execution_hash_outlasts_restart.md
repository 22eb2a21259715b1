# `verify` still failed on a damaged execution hash after a restart

- **Found by:** A tester model, as a lead. The test confirmed it.
- **Symptom:** A replica ran and stopped cleanly, and `verify` named the same damaged record in `execution-hashes-*`.
- **Cause:** A replica ignores such a record, and overwrote it only if new records happened to reach its offset.
- **Fix:** A start logs the damage. The first write, or a clean stop, overwrites those records with zeros, which count as
  absent. The other records stay, and the next one covers the same entries.
- **Cost:** None.
- **Test:** `ChangedProgramTest.RestartErasesADamagedRecordAndKeepsTheOthers`. It fails with the earlier code.
- **Tried without success:** Nothing.
