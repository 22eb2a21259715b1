# A transfer kept calling a silent source

- **Found by:** A tester model.
- **Symptom:** One of three replicas needed a transfer, and its source was paused. With 120 MiB of missed history, nothing
  committed for 134 s.
- **Cause:** The transfer knew from heartbeats which peers were alive, but only its entry reads used that. Each block
  request first waited 4 s for the source, and the next round asked it for a checkpoint three times.
- **Fix:** Block requests use the same order of peers as entry reads. A round gives up a source that the request omits.
- **Gain:** In one run each, on a loaded machine: 20.0 s with the first change, and 8.1 s with both. The calls in flight
  still wait 4 s, and the copy takes 4 s at the run's limit of 30 MiB/s.
- **Cost:** If a source's heartbeats pause just as a round begins, the transfer changes the source, whose files may differ.
- **Tests:** `StagingCopiesBlocksFromALivePeerInstead` and `NextRoundDoesNotCallASourceThatTheRequestOmits`.
