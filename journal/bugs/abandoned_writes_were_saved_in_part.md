# A returning replica saved only a part of its abandoned writes

- **Found by:** an independent tester (a model), twice, with `gap_entries_are_not_saved` and `slow_load_discards_abandoned_writes`. The checkpoint case was found by reading, and shown in the simulator.
- **Symptom:** After an `accept-loss`, old voters whose execution was blocked for 500 ms saved 0 of 20 acknowledged writes. A replica
  dropped the entries after its gap without a file. One that heard no leader fetched a checkpoint over its old state, and exited.
- **Cause:** The saver copied the history and the uncommitted entries. A replica also holds committed entries that it has not
  executed, and a `GapSuffix`, which a new epoch, a recovery, a new generation and a replay each cleared.
- **Fix:** Each of those four now only marks the suffix as abandoned. It stays in the write-ahead log until it is saved. The entries
  between the final index and the commit point are saved with the history, from memory or from the disk. A replica with commits of an
  earlier epoch requests no checkpoint. Beside a source of 0.4.0, the entries are compared, instead of all being saved.
- **Cost:** A gap voter that recovers, or misses a change of the members, writes a file although the cluster normally has those writes.
  It takes no part while its disk is too full for that.
- **Tests:** `OldVoterSavesTheCommittedWritesThatItCannotExecute`, `OldVoterComparesEntriesWithASourceThatLacksTheBranchesMethod`,
  `ReplicaWithoutALeaderInstallsNoCheckpointBeforeItHasSavedItsWrites`, and the three `GapVoteScenario.*SavesTheEntriesAfterItsGap*`.
- **Rejected:** Waiting for the execution. A damaged checkpoint of a replaced log has no peer to repair it from.
