# A rise of the network delay gets a light load refused

- **Found by:** An independent tester (a model).
- **Symptom:** When every link became 75 ms longer, a third to half of 500 writes a second got `OVERLOADED` for about 3
  s. Release 0.3.0 refuses none.
- **Cause:** `FlowController::finish_commit_sample` treats a commit of over 100 ms as a queue, and shrinks the window.
  `finish_queue_sample` counts each sample of that reduction toward an overload, so commands that wait for the small
  window are refused.
- **Fix:** An overload needs clients that ignore backpressure, and a reduction counts only once it has halved the
  latency. A reduction without effect ends after 1.5 s, and the window then doubles in each round trip. See [the rules
  for refusal](../flow-control.md#refusing-only-an-overload).
- **Cost:** Commands still wait for the reduced window: for up to 2 s, the latency is about twice that of the path.
- **Tests:** `AddedDelayGetsNoLightLoadRefused`, `AddedDelayGetsNoMultiplexedConnectionsRefused` and
  `SlowFlushesGetNoMultiplexedConnectionsRefused`.
