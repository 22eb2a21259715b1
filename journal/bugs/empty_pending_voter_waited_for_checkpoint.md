# A pending voter with an empty log waited for a checkpoint (not reproduced)

- **Found by:** the simulator, in one seed of an earlier version.
- **Symptom:** Three voters changed their members before the first checkpoint. One had yet to enter, one lost its disk, and the third restarted.
  Nothing committed.
- **Failed attempts:** The seed passes on that version with another compiler. `VoterWithAnEmptyLogEntersBesideARestartedOneWithoutACheckpoint`
  has the order, and passes. A sweep of 240 seeds varied whether the absent voter had crashed or was cut off, the writes before and after the
  seal, the delay, and which disk was lost. In 28 the absent voter had crashed before it had finished founding, so two disks were
  incomplete and the wait was right. The other 212 converged.
