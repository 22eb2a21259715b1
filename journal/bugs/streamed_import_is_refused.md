# Half of a streamed import is refused

- **Found by:** An independent tester (a model).
- **Symptom:** A proxy's only client streamed 8,000 writes of 1 KB faster than they committed, and 43 to 60% got
  `OVERLOADED`. Sent at once, or with release 0.3.0, all committed.
- **Cause:** `Batcher::enqueue_request` sets `is_open_loop` if a pipeline grows for over 40 ms without a reply, and
  backpressure never clears it. The wait behind the connection's own commands then counts as queueing delay.
- **Open:** No fix has been tried.
- **Test:** The expected failure `KnownIssueStreamedImportIsRefused`.
