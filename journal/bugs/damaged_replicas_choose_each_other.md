# Damaged replicas fetched each other's checkpoint forever

Found by a tester model. Two replicas with damaged state files had newer checkpoints than the intact one, and the
cluster was idle.

**Cause.** A lagging source was asked for a checkpoint only if no source had a recent one, even one that had just
failed.

**Fix.** Once any source has failed, the lagging ones are asked too. That can cost them one checkpoint each.

**Test.** `PeerRepairTest.FailingSourceMakesALaggingOneTakeACheckpoint`.
