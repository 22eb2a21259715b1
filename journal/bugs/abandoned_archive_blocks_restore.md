# `verify` and `restore` demanded abandoned entries

- **Found by:** A tester model.
- **Symptom:** An archive had lost its segments, but not its forks. After a restart with `log.abandoned_archive` and the
  removal of that setting, both tools failed with `position 1 was archived, but is missing`.
- **Cause:** The old fork still recorded position 1, and only the replicas knew of the abandonment.
- **Fix:** While the setting is present, a replica that finds the recorded position missing writes a fork that
  records its own first position and inherits nothing. The tools already use the latest recorded position.
- **Cost:** Two listings at each start with that setting.
- **Test:** `ToolsDoNotRequireAbandonedEntriesOnceTheSettingIsRemoved`. It fails with the earlier code.
- **Tried without success:** Doing so only if the setting names the archive in use. A tester model then found the same
  failure after a move to an incomplete copy (`abandoned_move_blocks_restore`), which
  `ToolsDoNotRequireEntriesThatAMoveHasAbandoned` shows.
