# A replica outside the majority with space grew beyond its memory limit

- **Found by:** An independent tester (a model).
- **Symptom:** It reached 865 MiB under a limit of 512 MiB, and stayed ready.
- **Cause:** Exhausted memory only fed the majority's decision to refuse writes.
- **Fix:** A replica whose state has grown far beyond its share stops executing, and requests no checkpoint, while its
  memory is low.
- **Cost:** That replica lags until it restarts with a higher limit.
- **Rejected:** Stopping at the share itself, or by the resident size alone, would stop the reads of a cluster with
  equal limits.
- **Not changed:** A start or a first transfer still loads a checkpoint of any size.
- **Test:** `ExecutionStopsOnlyWhileMemoryIsLow`.
