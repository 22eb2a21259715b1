# A restored replica started without the archive of its older entries

- **Found by:** A tester model.
- **Symptom:** After `restore --archive-of`, a first start without the new archive was not refused, and answered `TRIMMED`.
- **Cause:** Only a replica's start recorded the archive's location.
- **Fix:** A restore that leaves entries only in the archive records it, so the existing check covers the first start.
  It does so after its last step, since a repeated replay opens the history without the archive. A kill between
  those two writes leaves that start unchecked.
- **Cost:** None.
- **Test:** `test_first_start_needs_the_archive_that_a_restore_has_filled`, which fails with the earlier code.
