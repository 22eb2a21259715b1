# Staged segments survived a change of the log

Found by a tester model. A replica that was stopped during a transfer joined a newly formatted log, and served the
entries that it had staged from the old one.

**Cause.** The staging directory named only the epoch, which is 0 after every format and restore. The branches already
kept those entries from being served, but the transfer still counted them as fetched.

**Fix.** The directory also names the `log_id`, and is cleared when either changes. A promoted segment must pass the
chain of request hashes like any other. A renewal of the `log_id` during a transfer now repeats its download of the
history.

**Test.** `HistoryTest.StagedEntriesOfAnotherLogOfTheSameEpochAreNotUsed`.
