# Voters did not repair a checkpoint from their learners

- **Found by:** A tester (a model).
- **Symptom:** With a damaged checkpoint on every voter and a trimmed history, nothing committed, although ready
  learners had intact ones.
- **Cause:** The replacement of a checkpoint asked only the voters.
- **Fix:** Once the voters have failed, it asks the other members too.
- **Cost:** Unreachable learners add their timeouts to the later attempts, but delay neither the first one nor the
  rebuild from the history.
- **Not changed:** A sole voter whose manifest and its copy are both damaged refuses to start, and needs `restore`.
- **Test:** `test_voters_replace_damaged_checkpoints_with_a_learners`.
