# One disk failure during a takeover lost the whole ledger

- **Found by:** An independent tester (a model).
- **Symptom:** Two new voters lagged by 10 writes, and discarded their state. The source lost its disk during their
  transfer, and the next plan kept no write.
- **Cause:** The discard preceded the transfer. A replaced checkpoint alone does not help, since the log after it is
  gone, and no plan can choose it.
- **Fix:** The replica downloads the source's checkpoint into `staging/` first, at or after its own commit point or the
  source's. Its log and state stay eligible meanwhile. The transfer after the discard reuses those files and the
  replaced checkpoint's, and a voter no longer replays the whole log in its place.
- **Rejected:** Verifying the log through the source's stored pages. It fails once the source has released them.
- **Cost:** A replaced log is discarded only after a download, and needs a source with an intact checkpoint.
- **Limit:** The source had to [answer once more](staged_checkpoint_needs_its_source.md) after the discard. For a full disk,
  see [a later find](tight_disk_takeover_discards_first.md).
- **Test:** `LaggingReplicaKeepsItsStateUntilItHasTheSourcesCheckpoint`.
