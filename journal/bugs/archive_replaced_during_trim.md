# An archive that was replaced during a trim passed its check

Found by `test_trim_is_attempted_and_refused_while_uploads_continue`, which failed in 8 of 40 runs. I had introduced it
with the upload before a trim.

Cause: the trim checked the newest trimmed entry only at its start. If the objects vanished afterwards, it uploaded its
segment to the emptied archive and went on, and every later check passed.

Fix: the check also precedes and follows each such upload. The test now also waits until every replica has compared the
objects that it deletes, since a lagging one rightly uploads them again. It then passed 50 of 50 runs.

Test: `UploadToAnArchiveThatIsReplacedDuringATrimJustifiesNoTrim`.
