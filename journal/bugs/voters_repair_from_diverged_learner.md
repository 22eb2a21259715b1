# Voters repaired their history or checkpoint from a diverged learner

- **Found by:** A model, by reading the repair from learners.
- **Symptom:** In unit tests, a voter served a diverged learner's entries until the whole gap was filled, and adopted its
  checkpoint. If the learner's replies differed before the voter's checkpoint, the *voter* exited, and advised emptying its disk.
- **Cause:** A learner compares hashes only while it runs beside executing voters, and the repair trusted it like a peer.
- **Fix:** The receiver checks. For history, the learner must have the voter's request hash at the end of the gap, or later.
  For a checkpoint, the new call `checkpoint.hashes` returns the learner's `execution-hashes-*`, and the state hash of the
  newest entry that both have executed must be equal. A learner therefore keeps 2 MiB of those records beyond its checkpoint.
- **Rejected:** Serving only what a majority has confirmed. Voters with damaged checkpoints execute nothing, so they would
  never confirm the learner's later checkpoint.
- **Limit:** Nobody can check entries that only the learner has executed. Each voter compares at its own newest entry.
- **Cost:** One more call for each page, and up to 4 MiB on a learner's disk. A learner of 0.4.0, or one that is over 87,000
  entries ahead of the voter, supplies no checkpoint; `member set-voters` still recovers from it.
- **Tests:** `LearnerCopyTest`, `LearnerCheckpointTest`.
