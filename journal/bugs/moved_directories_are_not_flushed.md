# Replicas resumed from copied directories without flushing them

- **Found by:** A tester model.
- **Symptom:** A power loss soon after a move with `cp -a` left history and checkpoint files empty, although the cluster had
  already acknowledged new writes. `LOG.READ` had lost up to 35,928 of 40,001 entries.
- **Cause:** A start took every file that it found for durable.
- **Fix:** A start that detects a copy or a rollback syncs each file first, before it records the directory as its own.
- **Cost:** That start waits for the writeback, and for one sync of each file.
- **Test:** `DirectoryOriginTest.FilesOfACopyAreDurableBeforeTheReplicaUsesThem`.
