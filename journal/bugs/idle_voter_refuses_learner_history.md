# Idle voters refused a learner that lacked the last entries

- **Found by:** A model, by reading.
- **Symptom:** `LOG.READ` gave `TIMEOUT` until the next write, and `status` offered to remove the learner.
- **Cause:** A voter compares request hashes first, and a replica sent a hash only with an entry next to it.
- **Fix:** A read of 0 entries returns the hash of a checkpoint or a segment's end. `status` advises the removal only for a lost disk.
- **Rejected:** A hash in every empty page. Other readers take a page's last hash for that of the requested position.
- **Tests:** `IdleVoterCopiesALearnerThatLacksTheLastEntries`, which fails without the fix, and
  `IdleVoterRefusesADivergedLearnerThatLacksTheLastEntries`.
