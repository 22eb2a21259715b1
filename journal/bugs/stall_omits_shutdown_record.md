# A stall during a clean stop changes the shutdown record

Open.

- **Found by:** `test_planned_reboots_of_a_bare_majority_need_no_operator`, once, while its nodes' threads were delayed at random.
- **Symptom:** After a planned reboot, a bare majority waited for `confirm-disk`. No write was lost.
- **Cause:** `Replica::prepare_shutdown` counts the peers that it has heard within 300 ms. The replica's own loop had just stalled for 658 ms, so it counted
  too few and wrote no record. A peer's stall has the same effect. With one more peer running, the stall instead causes a record, and the replica
  later waits for a peer that it names.
- **Fix:** None was tried. The replica could wait briefly for new heartbeats before it writes the record, which would delay each stop beside a failed peer.
- **Test:** `KnownIssueStallDuringACleanStopLeavesNoRecord`.
