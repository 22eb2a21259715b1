# A transfer across a history gap waited for a minority's heartbeats

- **Found by:** A tester model, as a regression of c6b2515.
- **Symptom:** Two connected replicas committed nothing while the third one's datagrams were dropped.
- **Cause:** The transfer needed each peer's refusal of the next log page, but `LogStream` asked only peers with heartbeats.
- **Fix:** Once the stream is unavailable, it also asks the others, last in each round.
- **Cost:** A peer that drops calls can add a call timeout to such a round. The transfer is already requested by then.
- **Test:** `TransferAcrossAGapNeedsNoHeartbeatsOfAMinority`.
- **Suspected from the code; one scenario with damaged histories did not reproduce it:** If that peer has the page, the transfer waits for its heartbeats, because a page has no
  log ID. Each retry of a waiting transfer logs `history_lost` and `transfer_interrupted`.
  A second attempt, `MajorityCommitsAcrossAGapWhileTheLastCopySendsNoDatagram`, did not reproduce it either. A peer that can serve a page
  probably executes it too, and then serves its history over TCP.
