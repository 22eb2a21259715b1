# A repeated restore stopped at the first finished replica

- **Found by:** A tester model, on a204583.
- **Symptom:** The other replicas stayed unrestored.
- **Cause:** A finished directory had no record of its restore.
- **Fix:** One rule: the marker stays until the checkpoint, history and write-ahead log are durable, and is then
  renamed. A repetition with an equal description finishes or does nothing, unless a replica has served from the
  directory.
- **Cost:** One more small file, `identity.restore`.
- **Test:** `BackupTest.RepetitionFinishesARestoreThatStoppedAtAnyStep`. It fails with the earlier code.
- **Tried without success:** Nothing.
