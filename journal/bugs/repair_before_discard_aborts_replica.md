# A replica adopted a repair's checkpoint before its discard, and aborted

- **Found by:** A tester model, in the fix that converts reference segments before a discard.
- **Symptom:** After `accept-loss`, a replica with a damaged checkpoint logged `state_transferred`, and then broke the
  invariant `position >= get_last_position()`, in 4 of 5 runs. Its next start was ready, without a discard.
- **Cause:** That of [another bug](damaged_checkpoint_fails_discard.md), but the new log had only reads, so no history
  conflicted. While the discard waited, the replica adopted the repair's checkpoint, which cancelled the discard.
- **Fix:** The same rule: a peer's checkpoint replaces a damaged one only while the stored log is verified.
- **Cost:** No further one.
- **Test:** `LossScenario.DamagedCheckpointIsNotReplacedBeforeItsDiscard` covers the rule; this variant has no test of
  its own. The script held in one run after the fix.
- **Rejected:** Making the conflict of histories non-fatal, which this variant never reaches.
