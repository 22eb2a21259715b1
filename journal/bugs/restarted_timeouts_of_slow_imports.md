# A slow import timed out in flight, and outlasted a drain

- **Found by:** An independent tester (a model), on [the fix for imports](streamed_import_is_refused.md).
- **Symptom:** On 2 Mbit/s, 450 of 1,500 writes got `TIMEOUT`. After `SIGTERM`, 544 of 1,024 accepted commands got no
  reply.
- **Cause:** Replies restarted only the timeouts of queued commands, but the first window takes a whole pipeline. They
  also restarted them during a drain, which lasts for one request timeout.
- **Fix:** They restart those of all unanswered commands, and none during a drain.
- **Cost:** The latency metrics and the slow log count such a command from its last restart.
- **Tests:** `SlowImportDoesNotTimeOutInFlight` and `DrainAnswersASlowImportWithinTheRequestTimeout`.
