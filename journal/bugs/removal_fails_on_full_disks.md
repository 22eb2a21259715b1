# `member remove` fails while the voters' disks are full (partly open)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** With one full voter, the removal takes 60 s. With three, it then fails, and its error does not name the disks.
- **Cause:** The command has the voters write a checkpoint first, so that the removed member takes no last copy with it. A full disk cannot.
- **Fix:** The command names each waiting voter and its shortage every 5 s, and again at the timeout.
- **Open:** The wait. Skipping the checkpoint would bring back [the loss that it prevents](removal_trusts_unread_wal.md), so that was not tried.
- **Tests:** `test_removal_names_a_full_disk_and_ends_when_space_returns`, and `test_removal_needs_no_space_on_the_voter` as an expected failure. Their first setup failed
  in 1 of 20 runs, since a checkpoint covered the write before the disk was full. With a restart and a pause of the voter, 28 of 28 passed.
