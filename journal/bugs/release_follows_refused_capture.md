# With exhausted memory, the wrong releases of a pipeline were refused

- **Found by:** An independent tester (a model), on real processes, in a test of [the earlier fix](nospace_refused_writes_that_free_memory.md).
- **Symptom:** In a pipeline of over 1,024 commands, releases ran after their refused captures. Conversely, a release got `NOSPACE`
  after an answered retry, and before a refused write.
- **Cause:** The proxy marked a connection when it submitted a write without space, whatever the reply. It cleared the mark whenever
  the connection had no request, which also happens within a paused pipeline.
- **Fix:** It records the sequence number of the first write that got `NOSPACE`. Only new input on a connection without a request,
  buffered input or unsent output clears that.
- **Limit:** Bytes that arrive after all replies were sent look like a new pipeline, whenever the client wrote them.
- **Cost:** The proxy waits for a write's reply before it submits a release behind it. So a pipeline that alternates releases with
  retries of committed writes takes one commit for each command (`KnownIssueRetriesBetweenReleasesTakeACommitEach`). A mark for each command
  in the batch would end that; it needs a new attribute, and was not built.
- **Also fixed:** A connection whose next write needed the other kind of batch ended the batch, so 200 connections took about 200 batches. It
  is now skipped.
- **Tests:** `ExhaustedMemoryTest`. `RefusalCoversTheRestOfAPausedPipelineButNotTheNextOne`, `AnsweredRetryRefusesNoLaterRelease` and
  `ConnectionsWithAlternatingWritesTakeFewBatches` fail without the fix.
