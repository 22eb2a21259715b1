# Execution waits for the disk in three cases (open)

A tester model found them in the documented limits. One thread executes all commands, so each case delays commands that
need no disk read. No fix was attempted. The times are simulated, with reads of 200 us a byte.

| Case | Delay of a new command | Expected failure in `ExecutionStallScenario` |
|---|---|---|
| A retry of an old ID in the middle of a pipeline cannot be deferred | 0.8 s | `KnownIssueOldRetryInsideAPipelineDelaysOtherClients` |
| After a restart of all replicas, the filters are rebuilt first | 0.8 s with 250 IDs, 2.1 s with 1,000 | `KnownIssueRestartedClusterExecutesNothingUntilItsFiltersAreRebuilt` |
| The leader needs a damaged block of a run, and the calls of its repair are dropped | Until a view change | `KnownIssueLeaderThatRepairsARunDelaysNewCommands` |
