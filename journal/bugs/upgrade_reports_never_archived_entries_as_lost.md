# An upgrade reports entries that 0.1.0 never archived as lost

- **Found by:** A tester model, on the fix of `upgrade_hides_returned_archive_objects`.
- **Symptom:** For a cluster that 0.1.0 had restored from a trimmed backup, `LOG.READ 1` gave `ERR` instead of `TRIMMED`,
  and `verify --archive-of` failed.
- **Cause:** 0.1.0 recorded nothing that tells those positions from lost ones.
- **Fix:** None in the code, since the other answer lets consumers skip lost entries, and hid them for good. The upgrade
  step now names this case. With `log.archive_expires` for the first start only, the script held.
- **Test:** None.
