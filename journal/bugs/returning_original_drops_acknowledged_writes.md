# An original disk dropped acknowledged writes after a snapshot restore

- **Found by:** An independent check of bdd580a.
- **Symptom:** It joined the renewed log, and dropped the writes of its last milliseconds without an error.
- **Cause:** Only its stored commit point was compared with the renewal point, and that trails the replies.
- **Fix:** A renewal from copies has read every replica's log. So a disk that arrives later is another disk, and stops
  if it has any entry past the renewal point.
- **Cost:** Such a disk also stops for entries that were never acknowledged.
- **Test:** `RenewalScenario.DiskWhoseCommitPointTrailsItsAcknowledgedWritesStopsAndKeepsThem`.
- **Tried without success:** Nothing.
