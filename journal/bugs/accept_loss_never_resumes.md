# `accept-loss` never resumed from a replica that had caught up

- **Found by:** A tester model, on bdd580a.
- **Symptom:** The followers fetched and discarded the same checkpoint forever.
- **Cause:** A checkpoint from before the loss is kept only if the leader's keys in memory reach back to it, but any
  checkpoint was requested.
- **Fix:** A follower without a verified prefix requests a checkpoint at or after the leader's first key.
- **Cost:** The leader may have to write one more checkpoint.
- **Test:** `LossScenario.ResumesFromAReplicaWhoseLogInMemoryBeginsAfterItsCheckpoint`.
- **Tried without success:** Nothing.
