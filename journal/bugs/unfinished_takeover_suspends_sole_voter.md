# An unfinished takeover kept a rebooted sole voter waiting

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** All members ran, and nothing committed.
- **Cause:** The voter took the lone acceptor's view for a later generation. The acceptor returns to the old log only once that serves.
- **Fix:** An unestablished takeover with the very next number vouches for the voter's generation, since the command counts on from the newest
  generation that a new voter knows.
- **Test:** `RebootedSoleVoterResumesBesideAnUnfinishedTakeover` failed without the fix.
