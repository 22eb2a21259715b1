# A rise of the network delay gets a light load refused

- **Found by:** An independent tester (a model).
- **Symptom:** When every link became 75 ms longer, a third to half of 500 writes a second got `OVERLOADED` for about 3
  s. Release 0.3.0 refuses none.
- **Cause:** `FlowController::finish_commit_sample` treats a commit of over 100 ms as a queue, and shrinks the window.
  `finish_queue_sample` counts each sample of that reduction toward an overload, so commands that wait for the small
  window are refused.
- **Open:** No fix has been tried.
- **Test:** The expected failure `KnownIssueAddedDelayGetsALightLoadRefused`. It adds 150 ms, for a wide margin.
