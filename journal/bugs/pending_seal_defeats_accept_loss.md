# `accept-loss` committed a pending seal

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** The new log began a generation whose tokens named the lost disks, and stopped again. By reading, a seal
  at the base of the log blocked it for good.
- **Cause:** A seal was recognized by its generation alone.
- **Fix:** It ends only a generation of its own epoch. After an accepted loss it is an entry without effect.
- **Cost:** The change must be repeated.
- **Test:** `LineageScenario.AcceptedLossVoidsAPendingSeal`.
- **Wrong guesses:** Dropping the entry would not have covered a committed seal whose Membership is lost.
