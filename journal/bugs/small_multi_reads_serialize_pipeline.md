# A pipeline of small `BALANCES` or `DUEHOLDS` reads takes many commits

- **Found by:** An independent tester (a model).
- **Symptom:** 500 pipelined reads of two balances took 17 times as long as one, and 500 of one due hold 128 times.
- **Cause:** `CommandDispatcher::queue_request` charges each command the largest reply of its declaration, which has
  1,000 values, against the connection's 1 MiB.
- **Open:** No fix has been tried.
- **Test:** The expected failure `KnownIssuePipelineOfSmallListReadsTakesManyCommits`.
