# A staged checkpoint could not be installed without its source

- **Found by:** the author of [the staging](takeover_leaves_one_copy_of_state.md), as its limit.
- **Symptom:** After `accept-loss`, a lagging replica downloaded the only source's checkpoint and discarded its own state. The source then lost
  its disk. No replica had a state, although the staged files were complete.
- **Cause:** The transfer after the discard asked the source for the manifest again.
- **Fix:** `StateTransfer` keeps the staged manifest. If no source has answered 2 s after the discard, the replica installs that checkpoint, and
  a second `accept-loss` resumes from it.
- **Rejected:** Installing it at once. That passed the scenarios too, but would change every takeover, and skip the source's newer checkpoint.
- **Limits:** The manifest is only in memory: `KnownIssueRestartForgetsTheStagedCheckpoint`. The history and the log after the checkpoint are not
  staged, so the entries that only the source had are lost.
- **Test:** In `StagedCheckpointIsInstalledWithoutItsSource`, the replica stayed empty without the fix.
