# The plan of `accept-loss` misreported the writes

Found by a tester model. It promised positions whose commands had been deleted with `wal/`, and did not mention an
archive with 2,000 further writes.

**Cause.** The plan used only the protocol's positions.

**Fix.** It also prints the entries that the source's history lacks, and the archive's last position if that is higher.
If it cannot read the archive, it says so.

**Tests.** `test_plan_names_the_entries_that_the_kept_history_lacks`, `test_plan_names_the_later_writes_of_the_archive`.

Both were seen to fail on 0.2.0.
