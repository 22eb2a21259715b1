# A restart turned trimmed entries into lost ones

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** `LOG.READ` gave `ERR` instead of `TRIMMED`, and a backup failed.
- **Cause:** A replica that waits for a learner's history kept its peers' trim only in memory, and the members that had trimmed were removed.
- **Fix:** It stores the trim in `history/deferred-trim` before it is ready. What remains of it follows from the oldest segment, so
  the repair no longer resets it. `verify` and `restore` read it too.
- **Later find:** The file stayed after a learner had supplied the entries, so `verify` took a later loss of the oldest segment for a
  trim. The repair now deletes it: `TrimOfThePeersHidesNoLossOfTheCopiedEntries`.
- **Rejected:** A field in `bounds`, which 0.4.0 would call malformed after a rollback.
- **Test:** `TrimOutlastsTheRemovalOfItsVoterAndARestart`, which fails if the file is not loaded. The tester's steps on seven replica
  processes gave `ERR` before the fix, and `TRIMMED` and a backup after it.
