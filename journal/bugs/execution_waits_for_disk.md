# Execution waits for the disk in three cases

The first and third cases are fixed ([pipelined-deferral.md](../pipelined-deferral.md)). The second is shorter, and is a
documented limit ([stored-filters.md](../stored-filters.md)). The original report follows.

A tester model found them in the documented limits. One thread executes all commands, so each case delays commands that
need no disk read. The times are simulated, with reads of 200 us a byte.

| Case | Delay of a new command | Expected failure in `ExecutionStallScenario` |
|---|---|---|
| A retry of an old ID in the middle of a pipeline cannot be deferred | 0.8 s | `KnownIssueOldRetryInsideAPipelineDelaysOtherClients` |
| After a restart of all replicas, the filters are rebuilt first | 0.8 s with 250 IDs, 2.1 s with 1,000 | `KnownIssueRestartedClusterExecutesNothingUntilItsFiltersAreRebuilt` |
| The leader needs a damaged block of a run, and the calls of its repair are dropped | Until a view change | `KnownIssueLeaderThatRepairsARunDelaysNewCommands` |

None of them stops commits for good. The first lasts as long as the reads of the batches in flight, which the proxies'
windows bound (`NewCommandsCommitWhilePipelinesOfOldRetriesSaturateTheDisks`). The second ends with the filters. In the
third, the leader steps down after 500 ms even if its repair cannot finish, which its scenario now requires.

**Considered, not built.** Making every command of a pipeline deferrable needs the rest of its segment to be skipped
alike on all replicas. They differ in which records are in memory, so each recent retry would cost a round trip too.
Storing the filters would only shorten a restart.
