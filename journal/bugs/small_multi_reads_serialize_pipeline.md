# A pipeline of small `BALANCES` or `DUEHOLDS` reads takes many commits

- **Found by:** An independent tester (a model).
- **Symptom:** 500 pipelined reads of two balances took 17 times as long as one, and 500 of one due hold 128 times.
- **Cause:** `CommandDispatcher::queue_request` charges each command the largest reply of its declaration, which has
  1,000 values, against the connection's 1 MiB.
- **Fix:** `StateMachine::compute_max_reply_bytes` gives the bound for the command's arguments, and the proxy charges
  that. Both pipelines take 1.4 times as long as one read.
- **Limit:** Replicas admit a batch by the declared bounds, so it still holds only 29 or 3 of these reads. On a path
  that reorders datagrams, each overtaken batch costs a round trip. Other bounds would change what replicas admit and
  how they execute it, and were not tried.
- **Tests:** `PipelineOfSmallListReadsTakesFewCommits`, on a path without reordering, and the expected failure
  `KnownIssueReorderingSlowsAPipelineOfSmallListReads`.
