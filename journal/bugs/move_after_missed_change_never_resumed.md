# A moved cluster of three never resumed if one voter had missed a change

- **Found by:** an independent tester (a model).
- **Symptom:** All three directories were intact copies, and the cluster waited for `accept-loss`.
- **Cause:** A copy has no tokens, so it enters the next generation as an incomplete disk. A renewal counted that as a lost one.
- **Fix:** An incomplete disk with entries of an earlier generation counts as an old copy. Either it only lagged and has cast no vote in
  this generation, or it is one of the f old copies that a renewal tolerates.
- **Rejected:** Entering as a copy. That state is not stored, so a restart would take the disk for an original.
- **Cost:** A disk that damage has truncated to before a change counts too. Beside f old copies, the cluster then resumes under a new
  `log_id` instead of waiting.
- **Test:** `MovedClusterResumesAlthoughOneCopyMissedAChange`.
