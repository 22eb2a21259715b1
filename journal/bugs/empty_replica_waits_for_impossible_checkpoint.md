# An empty replica waited for a checkpoint that no peer could take

- **Found by:** the simulator, with a pending voter whose only source was restarting.
- **Symptom:** Nothing committed, although the source had every entry.
- **Cause:** An empty replica asked only for a checkpoint.
- **Fix:** After 2 s without a byte of one, it copies the log if no peer has a checkpoint.
- **Test:** `EmptyPendingVoterEntersFromARestartingVoterWithoutACheckpoint` failed without the fix.
