# A learner kept its whole write-ahead log

- **Found by:** An independent tester (a model).
- **Symptom:** Its `wal/` grew to `wal.catch_up_bytes`, although every member was current.
- **Cause:** `LogCompactor` retains the log from the peers' least executed index, which a learner's peer table left at
  0.
- **Fix:** The learner enters each source's stored index there.
- **Cost:** None.
- **Test:** `LearnerReleasesItsLogWhileTheVotersAreCurrent`. Without the fix, it has 72 files against a voter's 16.
