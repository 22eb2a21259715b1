# Jitter was reported as loss, and got a light load refused

- **Found by:** An independent tester (a model).
- **Symptom:** With a mean jitter of 20 ms and no loss, over half of 1,500 small writes a second got `OVERLOADED`,
  without end.
- **Cause:** The answer to a later message showed a batch to be lost, although it had only been overtaken. That held for
  a third of the batches, so the window fell to 2 KB. The minimum for long paths follows the least round trip, which was
  short.
- **Fix:** `ReorderingEstimator` measures by how much messages overtake each other, and only an answer beyond that shows
  a loss. A queue reorders nothing, so congestion is detected as before.
- **Cost:** On such a path, a real loss is repaired up to 250 ms later.
- **Test:** `JitterGetsNoMultiplexedConnectionsRefused`.
