# `format` of another directory deleted a live memory tail

- **Found by:** A tester model, on a204583.
- **Symptom:** After the next `kill -9` the cluster needed `accept-loss`, and lost acknowledged writes.
- **Cause:** The tail was named by the cluster ID and the replica's index, and every opening of a log removed it.
- **Fix:** The canonical directory is part of the name. The name of 0.1.0 and 0.2.0 is still read, and removed only if
  it continues this log.
- **Cost:** With `durability = "memory"`, a directory that is copied after a crash loses its tail, and recovers from
  peers.
- **Test:** `WalTest.LogInAnotherDirectoryLeavesMemoryTail` and `WalTest.RestoresMemoryTailOfEarlierRelease`.
- **Tried without success:** Nothing.
- **Checked later:** `LogInAnotherDirectoryLeavesMemoryTail` fails if the tail's name lacks the directory.
