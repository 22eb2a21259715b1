# Snapshots from different moments did not resume

- **Found by:** A tester model, on bdd580a.
- **Symptom:** Four of five restored snapshots counted as old disks, and the cluster needed `accept-loss`.
- **Cause:** The newest snapshot had recorded later marks for the others.
- **Fix:** A copy ignores the marks of another copy, since the view change reads both, and forgets its own marks when it
  joins the renewal.
- **Cost:** None.
- **Test:** `RenewalScenario.StaggeredSnapshotsResumeFromTheNewest`.
- **Tried without success:** Nothing.
