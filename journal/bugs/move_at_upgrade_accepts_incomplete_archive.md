# A move at the upgrade accepted a copy without the oldest objects

- **Found by:** A tester model suspected it, and the fixing model confirmed it with a unit test.
- **Symptom:** If the archive's location changed at the first start of this release, a replica accepted a copy that lacked
  the oldest objects. It then reported their entries as lost.
- **Cause:** For bounds of an earlier release, the check began at the copy's own oldest object.
- **Fix:** The check and the upgrade share one rule for the positions that an archive need not have.
- **Cost:** If the old archive never had the oldest entries, such a move needs `log.archive_expires`, as the upgrade does.
  The error says so.
- **Tests:** `MoveAtTheUpgradeToACopyWithoutTheOldestObjectIsRefused`, which fails with the earlier code, and
  `MoveAtTheUpgradeNeedsNoEntryBeforeTheFirstFork`.
- **Not changed:** The check only lists objects, and `config check` reads no data directory. `verify --archive-of` reads
  their content.
