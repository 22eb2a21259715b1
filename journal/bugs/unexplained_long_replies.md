# Three long waits that were each seen once (not reproduced)

A model saw each in an earlier release. None has a known cause or a test of its own.

| Wait | Attempt | Result |
|---|---|---|
| One reply took 60 s after [a power loss on all replicas](../reply-timeouts.md) | About 700 random seeds. Their faults include that power loss, and each reply must arrive within the request timeout | No late reply. The simulator has no sockets, so it excludes only the proxy's and the replicas' logic |
| Four times, some commands of one generator took 2 s in [a run of 30 minutes](../long-run.md) | The resend timers were read. The run needs separate machines, and was not repeated | No resend timer backs off beyond about 100 ms, so the cause is probably outside those timers |
| `test_s19_view_change_rebuilds_fast_commits_from_unsynced_logs` hung for 270 s | Its workload was read. The test was not repeated for this | A burst has 250 commands, and a commit takes 1 s. So one commit for each reply takes about that long |

The last is a guess. Two causes of one commit for each reply have since been reproduced and fixed: [a late copy of a
pipeline](late_pipeline_copy_takes_a_commit_for_each_reply.md) and [answered retries](answered_retries_serialize_pipeline.md).
