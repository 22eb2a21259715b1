# One failover could erase the view history

- **Found by:** A tester model, on [the proxy's comparison of logs](proxy_in_higher_view_accepts_rollback.md).
- **Symptom:** After a rollback, a replica that had missed the reused view was elected. The late proxy then served the log.
- **Cause:** `ViewChangeLog` had a field for the history, but no sender set it.
- **Fix:** Each voter sends its history.
- **Cost:** Up to 1 KiB in that message.
- **Test:** `LeaderThatMissedAReusedViewLearnsOfItFromItsVoters`, which fails with the earlier code.
