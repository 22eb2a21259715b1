# A failover just after an outage refuses commands at once

- **Found by:** An independent tester (a model).
- **Symptom:** If the leader died within 500 ms of the end of an outage of 2 s, commands that had not waited got
  `OVERLOADED` during the failover.
- **Cause:** No commit resets `refusal_start_time_` and `refusal_end_time_` of `Batcher::refuse_without_quorum`. The
  simulator's `Cluster::read_log` retries only `TIMEOUT`, so seed 201675 reported the refusal.
- **Fix:** A commit ends the period of refusals.
- **Test:** `FailoverJustAfterAnOutageRefusesNoCommand`.
