# The upgrade of a copy deleted the original's memory tail

- **Found by:** A tester model, on the fix of the memory tail's name.
- **Symptom:** The running original of 0.2.0 lost its tail at its next crash.
- **Cause:** A matching token was taken as proof of ownership, but a copy has the same one.
- **Fix:** A tail under another name is removed only by a directory that is known to be no copy.
- **Cost:** After a crash of 0.1.0, which recorded no origin, its tail stays in `/dev/shm` until the reboot.
- **Test:** `WalTest.RestoresMemoryTailOfEarlierRelease`.
- **Tried without success:** Nothing.
