# An archive outage was reported as a loss

Found by a tester model, in the fix of [lost_entries_leave_replicas_ready](lost_entries_leave_replicas_ready.md). A
replica whose disk was replaced during an outage of the archive said that every replica's log lacks the archived
entries.

**Cause.** The status used that text for every gap that the peers cannot fill.

**Fix.** It does so only if the archive has denied the entries too, and otherwise says that it has yet to check the
archive.

**Test.** `test_status_reports_no_loss_during_an_archive_outage`.
