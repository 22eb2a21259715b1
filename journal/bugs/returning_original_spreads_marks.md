# A returning original disk could make resumed copies count as old

- **Found by:** A tester model, by reading.
- **Symptom:** Not seen on processes. Its marks of the other original disks would be ahead of the snapshots at their
  next restart.
- **Cause:** It kept those marks when it joined the renewed log.
- **Fix:** A replica forgets its marks when it joins a renewal, except in an upgrade.
- **Cost:** None.
- **Test:** `RenewalScenario.MarksOfAReturningOriginalDoNotMakeTheCopiesOld`.
- **Tried without success:** Nothing.
