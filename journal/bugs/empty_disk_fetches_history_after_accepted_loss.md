# After an `accept-loss`, an empty disk fetched all history before it voted

- **Found by:** It was a known issue.
- **Symptom:** A replacement's vote waited for the whole retained history.
- **Cause:** The transfer recognized an empty log by a requested index of 1. In a later epoch, the protocol requests a
  newer checkpoint.
- **Fix:** The request says whether the log is empty.
- **Cost:** None.
- **Test:** `EmptyDiskVotesBeforeItFetchesTheHistoryAfterAnAcceptedLoss`, which was an expected failure.
