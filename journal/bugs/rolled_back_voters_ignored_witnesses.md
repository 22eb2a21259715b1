# Rolled-back voters served beside a learner or an archive with later entries

- **Found by:** An independent tester (a model).
- **Symptom:** The same funds were spent twice under one `log_id`.
- **Cause:** Only voters and proxies could expose an old disk.
- **Fix, cost and wrong guesses:** See [the design](../commit-witnesses.md), which also covers a resumed memory snapshot.
- **Tests:** `test_learner_stops_rolled_back_voters`, `test_archive_stops_rolled_back_voters`, `ProcessResumedFromASnapshotRecovers`.
