# `member remove` left writes only in a corrupt block of the write-ahead log

- **Found by:** An independent tester (a model), on real processes.
- **Symptom:** A sole voter had a corrupt block after its last history segment. Its learner was removed, and after a restart the voter
  was `recovering` for good.
- **Cause:** The [verification](removal_trusts_unread_history.md) read only segments. Only a start reads the log after the checkpoint.
- **Fix:** The command first has each voter write a checkpoint, which comes from memory and ends a segment. The verification then covers
  every entry, and repairs a reference to the corrupt block from the learner. The record that enters the next generation makes the gap irrelevant.
- **Rejected:** Reading the write-ahead log. A running replica has no way to repair it, so the command could only refuse.
- **Cost:** One checkpoint on each voter. If none writes one within 60 s, the command fails.
- **Test:** `test_removal_leaves_no_write_only_in_a_corrupt_block_of_the_wal`, which fails with the earlier binary.
