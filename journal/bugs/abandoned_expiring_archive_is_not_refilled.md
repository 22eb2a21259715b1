# With `log.archive_expires`, replicas deleted last copies without archiving them

- **Found by:** An independent tester (a model).
- **Symptom:** After the loss of the archive and a restart with `log.abandoned_archive`, every stored entry was trimmed
  without a copy.
- **Cause:** The abandonment kept the archived position, and a trim took each missing old object for an expired one.
- **Fix:** An abandonment resets the archived position. A trim uploads whatever is missing, whatever the setting says.
  The scrub uploads entries that are too recent to have expired.
- **Cost:** If replicas retain entries for longer than the lifecycle rule does, each is uploaded a second time, and
  expires a period later.
- **Tests:** `AbandonedExpiringArchiveIsRefilled`, `ExpiryJustifiesNoTrim`,
  `ScrubUploadsARecentObjectAgainDespiteExpiry`.
