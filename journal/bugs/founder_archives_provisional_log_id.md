# A founder archived under its provisional `log_id`

- **Found by:** A tester model.
- **Symptom:** A formatted or restored replica was killed before the founding. The archive then had two log IDs, and the
  real log had two forks. In both trials `verify --archive-of` still found every position intact.
- **Cause:** `ReplicaNode::publish_log_id` withheld derived and pending IDs from the archiver, but not a founder's, which
  each start draws anew. A missing archive directory hid the bug, because peers must confirm that it is new.
- **Fix:** The archive and checkpoints get a founder's ID only once the record that ends its founding is durable.
- **Cost:** A restored replica uploads nothing until its cluster is founded.
- **Test:** `test_killed_founder_leaves_no_log_in_the_archive`.
