# `verify` skipped four files of a data directory

- **Found by:** A tester model, on a204583.
- **Symptom:** A flipped bit in `manifest-copy`, `settings`, `identity.origin` or `wal/manifest` passed as intact.
- **Cause:** It read only the files that it needed itself.
- **Fix:** It checks every metadata file in the directory by its name's prefix, and every copy in `wal/manifest`.
- **Cost:** None.
- **Test:** `test_restore_sources.py::test_verify_names_each_damaged_metadata_file`, which damages each file that it
  finds. It fails with the earlier code.
- **Tried without success:** Nothing.
