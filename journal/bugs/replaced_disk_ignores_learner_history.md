# A replaced disk skipped the history that only learners kept

- **Found by:** An independent tester (a model).
- **Symptom:** The voters had a retention limit, and their learners had none. Replacing the learners' disks in turn lost the
  entries that the voters had trimmed.
- **Cause:** `read_from_peers` asked the other members only for entries that the peers had lost, not for trimmed ones.
- **Fix:** A replica that keeps more than its peers asks them for unarchived trimmed entries too. While one does not answer,
  the range stays a gap, which delays no readiness, and `status` names the member.
- **Cost:** Until then, that replica answers `TIMEOUT` instead of `TRIMMED` for the range.
- **Test:** `UnlimitedLearnerTest`.
