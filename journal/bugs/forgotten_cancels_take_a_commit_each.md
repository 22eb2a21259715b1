# Pipelined cancels that get `FORGOTTEN` take one commit each (open)

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** Of 1,000 pipelined `REQUEST.CANCEL ... SINCE 0` on links with 2 ms of delay, 88% got `TIMEOUT`.
- **Cause:** Such a cancel leaves no record, so a later copy of its batch may answer it with a later position. It is therefore not settled, and
  execution skips the rest of its pipeline.
- **Fix:** None was tried in code. Answering the skipped cancels at once would be out of order if an earlier skipped write has the same ID.
- **Test:** The expected failure `KnownIssueForgottenCancelSkipsTheRestOfItsPipeline`.
