# A truncated log segment could pass the check of referenced history

- **Found by:** An independent tester (a model), by reading.
- **Symptom:** In a unit test, `has_whole_files` was true for entries that could not be read.
- **Cause:** It began at the segment of the first index record, but a late commit writes that record long after its
  payloads.
- **Fix:** It begins at the first record that the index record refers to.
- **Test:** `WholeFilesIncludeThePayloadsBeforeALateCommit`.
