# A program without the finalized execution version restored a backup

- **Found by:** An independent tester (a model).
- **Symptom:** The earlier program served the later one's checkpoint, and the retry of a newer command got `ERR unknown
  command`.
- **Cause:** A manifest recorded no execution version of the cluster. A restore checks the programs only of the writes
  that it replays.
- **Fix:** A manifest records the highest execution version that its state has reached, and a restore refuses one above
  its program's. The record is an argument layout with a new name, which 0.4.0 ignores, so the format's version stays.
- **Limit:** A checkpoint of 0.4.0 has no record.
- **Rejected:** The program's highest version would also refuse a rollback before `upgrade finalize`.
- **Test:** `EarlierProgramRefusesACheckpointOfALaterVersion`, a former expected failure, and
  `test_earlier_program_restores_a_checkpoint_only_from_before_finalize`.
