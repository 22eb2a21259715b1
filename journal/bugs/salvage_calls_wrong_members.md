# Salvage called the wrong members after a change of voters

- **Found by:** An independent tester (a model).
- **Symptom:** `accept-loss` gave up writes of which a running voter had an intact record.
- **Cause:** `LogRepairer` passed voter indexes to a client that takes slots, and kept the indexes of the process's
  start.
- **Fix:** It uses the `PeerRouter` and the shared `PeerList`, like the other repairs.
- **Cost:** None.
- **Test:** `test_damaged_logs_are_salvaged_after_a_change_of_voters`. It fails with release 0.4.0.
