# A wrong request ID key was recorded for good

- **Found by:** A tester model, on a204583.
- **Symptom:** After one start with a wrong key, the replicas refused the right one.
- **Cause:** A directory without `settings` recorded any key that a majority had. Without a checkpoint, nothing could
  contradict it.
- **Fix:** A directory with entries records the key only at a start that finds a checkpoint, whose manifest has verified
  it. Without one, the state is rebuilt from the log under either key.
- **Cost:** None. A wrong key that stays until the first checkpoint still becomes the cluster's: 0.1.0 stored nothing to
  compare it with.
- **Test:** `test_agreement.py::test_wrong_key_is_not_recorded_beside_entries_without_a_checkpoint`.
  `test_key_that_is_replaced_before_the_first_checkpoint_changes_no_reply` covers the remaining case. Both
  delete `settings` from a new directory, in place of one of 0.1.0. The first fails with the program of a204583.
- **Tried without success:** Finding evidence of the key in such a directory. It has only `identity`, `state-machine`,
  the write-ahead log and perhaps history segments, and the source of 0.1.0 uses the key for none of them. In a trial,
  0.1.0 itself started such a directory under another key, and answered a retry as before. So the same bytes are valid
  under every key, and no first start can refuse one. The replies are right under the new key, but its file must be kept.
  Returning to the original later means rehashing the checkpoint, the history and the archive on all replicas at once.
  That is a key rotation, and was not built.
