# A damaged first block made a backup unusable

- **Found by:** A tester model, on a204583.
- **Symptom:** Neither `--log-from` nor the archive helped.
- **Cause:** As in `lost_manifests_runbook_fails_after_trimming`.
- **Fix:** One rule: an unreadable entry is an error only once the restore needs it. Ranges come from a read past the
  end and from `TRIMMED` at the first needed position.
- **Cost:** None.
- **Test:** `BackupTest.RestoreReadsNoEntryThatItLeavesOut`. It fails with the earlier code.
- **Tried without success:** Nothing.
