# An abandonment during a move to an incomplete archive was not recorded

- **Found by:** A tester model.
- **Symptom:** The archive was copied without its oldest objects, and `log.abandoned_archive` named the old location.
  `verify` and `restore` failed with `position 1 was archived, but is missing`.
- **Cause:** [The abandonment](abandoned_archive_blocks_restore.md) was recorded only if the setting named the archive in use.
- **Fix:** It is recorded for either location.
- **Test:** `ToolsDoNotRequireEntriesThatAMoveHasAbandoned`.
