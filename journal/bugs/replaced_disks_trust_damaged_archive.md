# Replacing each disk in turn deleted the last intact copies of a damaged object

- **Found by:** An independent tester (a model).
- **Symptom:** After one flipped bit in the archive and routine replacements, entries far within `log.retention_bytes`
  were gone.
- **Cause:** A replacement skipped the entries that a peer had once verified and that a listing showed.
- **Fix:** A replacement copies all that its peers' disks hold. Only a trim, with its comparison, gives an entry up.
- **Cost:** With an archive and a limit, a replacement takes as long as in release 0.3.0 to become `normal`: an
  estimated 13 hours for a day's history at peak. It still votes first.
- **Rejected:** Skipping after a download of each object moves the same bytes, and still leaves fewer copies than the
  limit promises.
- **Test:** `CopiesEverythingDespiteTheListingOfADamagedObject`. It replaces `CopiesOnlyTheNewestSegments`, which
  required the skip.
