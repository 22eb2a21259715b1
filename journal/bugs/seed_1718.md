# A simulator seed exceeds the limit on real time

Seed 1718 on 984f86e seemed to have a state transfer that never finished after a full disk. It does finish.

The replica called a peer during a partition of 6 ms. Since f60ba90, the simulator lets such a call wait for its whole
timeout of 4 s. The others committed 42,000 batches meanwhile, and archived them in tiny objects. Each trim lists the
directory of all those objects, so the real time grows quadratically. With a higher `--timeout` the seed passes, in 409 s,
and the replica adopts its checkpoint 4.2 simulated seconds after the partition.

`RecoveryScenario.TransferResumesAfterAFullDiskAndACallTimeout` has the same steps without an archive, and bounds the delay.

**The simulator's slowness is open.** Listings of simulated directories now skip subdirectories, but most of the time
goes to the one large directory, and the 409 s include that change. No test shows it, since it would take minutes.
