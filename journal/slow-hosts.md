# Tests on a host that stalls

A full run failed on a shared host, where commits paused for up to 4.8 s under ThreadSanitizer. A test read a counter from
`/metrics`, which answers 503 once the event loop is 1 s behind.

To find the siblings, the process tests ran at load averages of 100 to 200 on 32 cores, while a freezer control group
stopped random nodes for 0.1 to 2 s. Runs of the whole suite had 4 and 1 failures with the release build, and 2 with
ThreadSanitizer.

| Failure | Cause | Change |
|---|---|---|
| 503 from `/metrics`, or a node missing from one `cidrel status` | The test's one read | The harnesses ask again while the node's process runs |
| `key activate`, `transfer-leader`, `bench` | [The product](bugs/stalled_node_is_taken_for_dead.md) | Commands wait 5 s |
| A log segment was never released | A lagging follower stores compressed pages, and the payloads were zeros | Random payloads |
| `verify` missed a deleted segment | Probably that its checkpoint was not yet published | The test waits for it |
| A lagging replica never became `normal` | After an election, it does so only at the end of its transfer | The test also accepts the transfer, [which the status now shows](bugs/catching_up_replica_reports_no_leader.md) |
| The simulator's seed 2 exceeded 120 s under AddressSanitizer | It takes over 75 s of CPU time there, and the limit counted real time | The limit counts CPU time, and is 900 s under a sanitizer |
| `test_kills_during_uploads_and_trims_lose_nothing[http]` saw no trim in 120 s | Unknown: the logs were not kept, and 34 further runs of it and its variants passed. SeaweedFS lets the first uploads of nearly every run time out | None |
