# A transfer waited for the call timeouts of a paused or filtered source

- **Found by:** The simulator ([seed 6065](seed_6065.md)) and [an independent tester (a model)](transfer_keeps_calling_silent_source.md).
  Both fixes had left this wait.
- **Symptom:** A majority that needed a transfer committed nothing for one call timeout of 4 s, or for up to three.
- **Causes:** A transfer began only once a call to a holder without TCP had timed out. And a call in flight could not end early, although
  the heartbeats had shown that its peer was gone.
- **Fix:** The transfer begins when the read of the last possible holder is overdue by 1 s. That read continues, and its page ends the
  transfer. A `CallCancellation` ends the calls for a checkpoint and for history blocks once the requests omit their peer.
- **Unchanged:** Only a full timeout lets a transfer skip a gap in the history, so reads of single entries are not cancelled.
- **Cost:** If the only holder's first page takes over 1.2 s, a transfer starts that is not needed.
- **Rejected:** Giving up the source as soon as its heartbeats stop. Another source's files may all differ, so a pause of 300 ms would
  discard an hour's download. The silence must last as long as the transfer had run, and three call timeouts remain the limit.
- **Tests:** `SourcesThatDropOnlyCallsDelayACheckpointByLessThanACallTimeout`, which was an expected failure,
  `CancelsCallsToASourceThatIsOmittedForAsLongAsTheTransferHadRun` and `CallCancellationTest`.
