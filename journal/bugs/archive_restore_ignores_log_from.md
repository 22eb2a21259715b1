# A restore from the archive alone put the whole log on each disk

- **Found by:** A tester model, on a204583.
- **Symptom:** 240 MB filled a disk of 192 MiB, despite `--log-from` and an archive for the target.
- **Cause:** Both applied only to entries before a source's checkpoint.
- **Fix:** The restore first replays up to the first local position in a temporary storage that keeps no history. Its
  checkpoint then takes the role of a backup's. That also covers an old backup with a long archive after it.
- **Cost:** Entries for the new archive are read twice. This path needs the source's request ID key, as the manual's
  steps say.
- **Test:** `test_restore_sources.py::test_restore_from_the_archive_keeps_old_entries_off_the_disk`. It fails with the
  earlier code.
- **Tried without success:** With one seed for both storages, their checkpoint files had equal names.
