# A founder archives under its provisional `log_id` (open)

- **Found by:** A tester model.
- **Symptom:** A formatted or restored replica was killed before the founding. The archive then had two log IDs, and the
  real log had two forks. In both trials `verify --archive-of` still found every position intact.
- **Cause:** `ReplicaNode::publish_log_id` withholds derived and pending IDs from the archiver, but not a founder's, which
  each start draws anew. A missing archive directory hides the bug, because peers must confirm that it is new.
- **Tried without success:** Nothing. The ID should be withheld until the founding record is durable.
- **Test:** `test_killed_founder_leaves_no_log_in_the_archive` is the expected failure.
