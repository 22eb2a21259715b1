# An anchor without a position stalled a transfer

- **Found by:** The simulator, seed 1246.
- **Symptom:** A replica had voted after a gap, and then needed a checkpoint. Every history lacked a write before its
  anchor, and it never caught up.
- **Cause:** If the leader's execution was far behind, the anchor was the commit point, whose position is unknown. The
  replica then had to assume that it held the last copy of each lost write.
- **Fix:** The anchor is always the leader's final index, and the vote waits until that is recent.
- **Cost:** The vote begins only once the leader has executed most of its committed entries. No reply precedes that
  execution.
- **Test:** `TransferSkipsAHistoryGapAlsoIfTheLeadersExecutionLagged`.
