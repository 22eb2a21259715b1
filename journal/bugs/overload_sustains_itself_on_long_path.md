# An overload outlasts its burst if commits take 50 to 100 ms

- **Found by:** An independent tester (a model).
- **Symptom:** After a burst of 3 s at a proxy 32 ms from the replicas, a quarter of one connection's 170 writes a
  second got `OVERLOADED`, for as long as it kept sending. Release 0.3.0 refuses none.
- **Cause:** An overloaded proxy gives a connection one segment in flight, so a command waits for up to one commit, but
  is refused after 50 ms. `FlowController::finish_commit_sample` raises the target delay only for commits of over 100
  ms, and each refusal prolongs the overload.
- **Open:** No fix has been tried.
- **Test:** The expected failure `KnownIssueOverloadOutlastsItsBurstOnALongPath`.
