# A founder that had missed a removal could not start

- **Found by:** An independent tester (a model).
- **Symptom:** It exited with `founded with other settings` once the removed founder's table was deleted. A damaged file
  `membership` had the same effect.
- **Cause:** In generation 0, and without that file, the start took the first tables for the founders and asked no peer.
- **Fix:** If the directory contradicts those tables, `load_directory_membership` asks the peers. With a later
  generation, the replica starts under its stored Membership, or else under theirs. With a damaged file and no answer,
  it waits.
- **Cost:** A file that is simply wrong is refused 3 s later.
- **Test:** `test_founder_that_missed_the_removal_of_another_one_starts` and
  `test_peers_replace_a_damaged_membership_after_a_removal`. They fail with release 0.4.0.
