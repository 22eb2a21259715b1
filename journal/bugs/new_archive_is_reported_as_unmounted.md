# A new cluster advised abandoning its archive

- **Found by:** A tester model suspected it, and the fixing model confirmed it.
- **Symptom:** In 2 of 24 new clusters on a busy machine, a replica logged `history_archive_failed` with the advice to mount
  `log.archive_dir` or to set `log.abandoned_archive`. Archiving recovered unaided.
- **Cause:** The replica found no directory, a peer then uploaded the first object, and reported that it had seen one.
- **Fix:** The replica looks for the directory again after its peers have answered, and repeats an empty listing then.
- **Cost:** None while the directory exists. A replica that starts before its peers still logs that they have yet to confirm
  a new archive.
- **Test:** `ArchiveThatAPeerCreatesDuringTheCheckIsNotTakenForUnmounted`. It fails with the earlier code.
- **Tried without success:** Nothing.
