# Audit events did not say who or what

- **Found by:** An independent tester (a model), by reading; the limits were documented.
- **Symptom:** A flood of one user's logins hid every other login in a bare count. A membership change named no member.
  `backup` was audited only after success, on one replica, and `declare-archive` not at all. A call could be answered
  before its event was written.
- **Cause:** The rate limit counted by kind only, and the RPC server did not look at requests.
- **Fix:** Dropped events are counted by user, host and action, for 100 groups a second. A seal's event lists the new
  members and versions. `backup` reports to every possible source first, and `declare-archive` to the replicas. An
  administrative reply waits up to 100 ms for its event.
- **Limit:** A client's reply does not wait for its event, since a slow log would then block the proxy's event loop.
- **Wrong guess:** `declare-archive` first required the cluster key. But the store cannot verify that key, so any key
  file would pass, and a restore may need the command after the keys are lost.
- **Test:** `FloodOfOneUserDoesNotHideTheLoginOfAnother`, `AwaitedAuditEventIsWrittenOrHasTimedOut`,
  `test_admin_audit.py` and `test_declared_gap_is_trimmed_for_clients_and_tools`. The process tests fail without the
  fix.
