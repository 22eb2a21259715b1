# `member remove` fails while the voters' disks are full (open)

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** With one full voter, the removal takes 60 s. With three, it then fails, and its error does not name the disks.
- **Cause:** The command has the voters write a checkpoint first, so that the removed member takes no last copy with it. A full disk cannot.
- **Tried:** Nothing. It has no test.
