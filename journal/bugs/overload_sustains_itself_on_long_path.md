# An overload outlasts its burst if commits take 50 to 100 ms

- **Found by:** An independent tester (a model).
- **Symptom:** After a burst of 3 s at a proxy 32 ms from the replicas, a quarter of one connection's 170 writes a
  second got `OVERLOADED`, for as long as it kept sending. Release 0.3.0 refuses none.
- **Cause:** An overloaded proxy gives a connection one segment in flight, so a command waits for up to one commit, but
  is refused after 50 ms. `FlowController::finish_commit_sample` raises the target delay only for commits of over 100
  ms, and each refusal prolongs the overload.
- **Fix:** The limit of one segment applies only while retries commit, since it exists for their skips. Refusals alone
  sustain an overload for at most 2 s, and `is_open_loop` ends with the pipeline.
- **Cost:** In a lasting overload, the queue may grow for about 200 ms in every 2 s.
- **Tests:** `OverloadEndsWithItsBurstOnALongPath`, whose burst is now an open loop because the proxy no longer refuses
  request-reply clients, and `RefusalsOfRequestReplyClientsEndWithTheOpenLoopLoad`.
