# A frozen oldest object blocked every restore with the archive

- **Found by:** A tester model, on a204583.
- **Symptom:** The writes after the backup could not be restored, although they needed no frozen object.
- **Cause:** Position 1 was downloaded only to learn the archive's range.
- **Fix:** One rule: an unreadable entry is an error only once the restore needs it. Ranges come from a read past the
  end and from `TRIMMED` at the first needed position.
- **Cost:** None.
- **Test:** `BackupTest.RestoreReadsNoEntryThatItLeavesOut`. It fails with the earlier code.
- **Tried without success:** Nothing.
