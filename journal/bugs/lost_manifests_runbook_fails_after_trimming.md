# The runbook for a disk without manifests failed after trimming

- **Found by:** A tester model, on a204583.
- **Symptom:** `restore` exited with `position 1 is missing`, although the archive had it.
- **Cause:** It read position 1 from the directory alone to learn its range.
- **Fix:** One rule: an unreadable entry is an error only once the restore needs it. Ranges come from a read past the
  end and from `TRIMMED` at the first needed position.
- **Cost:** None.
- **Test:** `test_restore_sources.py::test_archive_supplies_what_a_directory_without_bounds_lacks`. It fails with the
  earlier code.
- **Tried without success:** Nothing.
