# A restore that was interrupted in its last step could not resume

- **Found by:** A tester model, on a204583.
- **Symptom:** The repetition said `is not empty`, and the replica started as incomplete.
- **Cause:** The marker was removed before the identity and the write-ahead log were written.
- **Fix:** One rule: the marker stays until the checkpoint, history and write-ahead log are durable, and is then
  renamed. A repetition with an equal description finishes or does nothing, unless a replica has served from the
  directory.
- **Cost:** None.
- **Test:** `BackupTest.RepetitionFinishesARestoreThatStoppedAtAnyStep`. It fails with the earlier code.
- **Tried without success:** Nothing.
