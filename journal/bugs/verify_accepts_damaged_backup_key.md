# `verify` accepted a backup with a damaged key

- **Found by:** A tester model.
- **Symptom:** A backup without a checkpoint was `intact` after one digit of its `request-id.key` had changed.
- **Cause:** The key was compared only with a manifest.
- **Fix:** Without one, `verify` hashes the last writes with the key, and compares the result with the backup's hash.
  Backups of earlier releases have no such hash, and without a checkpoint nothing in them depends on the key.
- **Cost:** One more block is read.
- **Test:** `test_verify_checks_the_key_of_a_backup_without_a_checkpoint`, which fails with the earlier code.
