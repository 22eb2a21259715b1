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

## A restart forgets the manifest (open)

- **Tried:** `finish_round` wrote the manifest into the staging directory before the discard, and the constructor of `StateTransfer` read it. The replica then
  installed the checkpoint after its restart, and the other tests of `SecondLossScenario` passed.
- **What broke:** A new scenario, in which the others accept a second loss while the replica is down, and its calls then time out for 40 s. It joined the second
  log, and installed the first one's checkpoint, with 800 writes that the second lacks. It noticed the earlier epoch, discarded that state and converged.
- **Why it was not kept:** The file outlives its log. A sibling log has the same epoch, so that check would not notice it; this was not tested. The file must name the
  `log_id`, which the transfer does not know, and be removed durably wherever the manifest is forgotten. Its write also adds a step that can fail to every discard.
