# A second `accept-loss` gave up an intact checkpoint

- **Found by:** A tester model.
- **Symptom:** It resumed from a lagging replica at position 200, although another had lost only its write-ahead log, and
  had a checkpoint at position 3,873. The plan did not name that loss.
- **Cause:** The plan ranks logs by the epoch of their last normal view, which is 0 without a write-ahead log.
- **Fix:** A recovering replica with committed entries reports at least the first view of the epoch that committed them.
  By the code, that also covers a new disk that has fetched a checkpoint and has not finished its recovery.
- **Cost:** None.
- **Test:** `SecondLossScenario.ResumesFromACheckpointWithoutALogThatIsAheadOfTheOtherLogs`.
