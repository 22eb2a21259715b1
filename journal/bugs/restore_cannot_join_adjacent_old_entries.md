# `restore` refused a restored directory and its own archive

- **Found by:** A tester model.
- **Symptom:** A cluster was restored from 0.1.0 or 0.2.0 data, and stopped before it had archived more. A restore from its
  directory and its archive failed with `their writes at position N cannot be compared`.
- **Cause:** The first restore split the entries without an overlap, and those of earlier releases have no request hashes.
- **Fix:** If it splits such entries, it also uploads the first one that the disk gets.
- **Cost:** One entry in the archive.
- **Test:** `test_restored_directory_joins_its_own_archive`. It fails with the earlier code.
- **Tried without success:** Nothing.
