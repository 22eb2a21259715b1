# An upgrade reports entries that 0.1.0 never archived as lost

- **Found by:** A tester model, on the fix of `upgrade_hides_returned_archive_objects`.
- **Symptom:** For a cluster that 0.1.0 had restored from a trimmed backup, `LOG.READ 1` gave `ERR` instead of `TRIMMED`,
  and `verify --archive-of` failed.
- **Cause:** 0.1.0 recorded nothing that tells those positions from lost ones.
- **Fix:** None in the code, since the other answer lets consumers skip lost entries, and hid them for good. The upgrade
  step now names this case. With `log.archive_expires` for the first start only, the script held.
- **The reverse:** Release 0.2.0 wrote the same fork for an archive that began there as for one that continued log 0. If all
  of log 0 is absent at the upgrade, its positions therefore give `TRIMMED`, and `verify` passes.
- **Tried for the reverse:** Counting the positions below such a fork as lost. They then gave `ERR`, but so did those of every
  intact archive that was added under 0.2.0 after a trim (`UpgradeKeepsEntriesBeforeTheFirstForkTrimmed`), and its move was
  refused. Bounds, forks and objects are equal in both cases, so no rule separates them. A `log_id` derived from 0.1.0
  proves only the log's age, and not that 0.1.0 had an archive.
- **Tests:** `KnownIssueUpgradeReportsNeverArchivedEntriesAsLost` and
  `KnownIssueLogThatIsWhollyAbsentAtTheUpgradeCountsAsTrimmed`, both expected failures.
- **Closed later:** Both cases give `ERR` until [a declaration](../archive-declarations.md) (`NeverArchivedEntriesAreTrimmedOnceDeclared`,
  `LogThatIsWhollyAbsentAtTheUpgradeGivesAnError`).
