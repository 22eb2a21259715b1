# A start exceeded the memory limit

Found by a tester model. A follower with 1.4 GiB of unexecuted log took 1,118 MiB at its start, under a limit of 512
MiB.

**Cause.** The replay holds every payload after the checkpoint, and `wal.max_bytes` did not depend on the memory limit.

**Fix.** The default of `wal.max_bytes` is at most 64 MiB plus a quarter of the limit. Cost: under a limit below 16 GiB,
a replica that cannot execute stops voting sooner. A longer log of an earlier release is still loaded whole, once.

**Test.** `MemoryBudgetTest.LogThatAStartLoadsFitsTheLimit`.
