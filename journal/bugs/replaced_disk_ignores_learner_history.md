# A replaced disk skipped the history that only learners kept

- **Found by:** An independent tester (a model).
- **Symptom:** The voters had a retention limit, and their learners had none. Replacing the learners' disks in turn lost the
  entries that the voters had trimmed.
- **Cause:** `read_from_peers` asked the other members only for entries that the peers had lost, not for trimmed ones.
- **Fix:** A replica that keeps more than its peers asks them for unarchived trimmed entries too. While one does not answer,
  the range stays a gap, which delays no readiness, and `status` names the member.
- **Later finds:** A state transfer, or a learner whose history was empty for the moment, ended the wait; neither does now.
  The waiting replica also reported `first_position` 1, and its backups failed. It now answers for a gap at its start as
  its peers do, with their limit, so that a replica which reads that answer waits too.
- **Cost:** Meanwhile its backups begin after the gap, and it answers a proxy's read there with `TIMEOUT`, not `TRIMMED`.
- **Test:** `UnlimitedLearnerTest`.
