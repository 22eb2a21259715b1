# An empty learner passed a clone's takeover on

- **Found by:** an independent tester (a model), who attacked the lineage rules on real processes.
- **Symptom:** The original's voters entered the clone's generation, and nothing committed. With the same generation,
  the learner kept the clone's epoch, and a later change was refused.
- **Cause:** An empty disk takes a Membership from any sender. A discovery then treated its answer, which names no log,
  like one of release 0.4.0.
- **Fix:** Only a reporter without a name counts as that release. An empty disk takes another log's announcement only in
  generation 0, and a member that serves drops an epoch that its log lacks.
  A proxy compares generations without the epoch that a sealed one has served in.
- **Cost:** An empty disk may need a discovery to learn of a takeover.
- **Test:** `ReplicaMembershipSelectorTest.EmptyDiskWithTheMembershipOfACloneProvesNoTakeover`,
  `LineageScenario.EmptyLearnerDropsTheEpochOfAnotherLog`.
