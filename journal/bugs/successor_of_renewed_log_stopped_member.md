# A member of a renewed log stopped beside its own successor

- **Found by:** an independent tester (a model).
- **Symptom:** After a takeover of a cluster that had once been moved, returning voters sometimes stopped as `diverged`.
- **Cause:** A successor also replaces the ancestors of its predecessor, so it passed for a sibling until the learner had joined it.
- **Fix:** A log that replaces the member's own is no sibling.
- **Test:** `LearnerOfARenewedLogWaitsForItsOwnSuccessor`.
