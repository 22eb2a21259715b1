# A changed type of a later option was not refused

- **Found by:** An independent tester (a model).
- **Symptom:** The changed program served, but `LOG.READ` of an earlier entry timed out for good, and a retry got
  `IDCONFLICT`.
- **Cause:** The recorded layouts left out flags and later options, so that one could be appended.
- **Fix:** Each of them has a layout of its own, and so has each keyword's index. A changed type, a swap and a removal
  are refused. An option above the cluster's execution version may be absent, so a rollback before `upgrade
  finalize` works.
- **Cost:** Data has these layouts only after this release has started on it. Earlier releases ignore them.
- **Test:** `BootstrapRecordTest.RefusesAChangedRemovedOrReorderedOption` and `RefusesSwappedOptionsOfOneType`.
