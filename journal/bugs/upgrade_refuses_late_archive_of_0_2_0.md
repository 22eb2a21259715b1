# An archive that 0.2.0 added late counts as incomplete

- **Found by:** A tester model, on the fix of `move_at_upgrade_accepts_incomplete_archive`.
- **Symptom:** The archive was added while the replicas had trimmed to different positions. After the upgrade, `LOG.READ 1`
  gave `ERR` instead of `TRIMMED`. Since that fix, a move at the same start is refused too.
- **Cause:** The lagging replica had uploaded its older entries to log 0, so the fork is not at the oldest object. The
  archive equals one of 0.1.0 that has lost its oldest objects.
- **Fix:** None, as for [0.1.0](upgrade_reports_never_archived_entries_as_lost.md): `TRIMMED` would let consumers skip lost
  entries. The manual and the refusal name `log.archive_expires`.
- **Test:** `KnownIssueUpgradeReportsEntriesBeforeALateArchiveAsLost`, an expected failure.
- **Closed later:** The error names [a declaration](../archive-declarations.md) (`EntriesBeforeALateArchiveAreTrimmedOnceDeclared`).
