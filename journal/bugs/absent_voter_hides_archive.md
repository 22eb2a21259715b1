# A majority did not read the archive while one voter was down

- **Found by:** An independent tester (a model).
- **Symptom:** After a takeover by two of three members without the older history, `LOG.READ` gave `TIMEOUT` until the
  third started.
- **Cause:** `repair_range` returned the absent peer's error before it tried the archive.
- **Fix:** The denials of a majority suffice for the archive. Only a report of loss needs every answer.
- **Test:** `MajorityReadsTheArchiveWhileAVoterIsDown`.
