# Removed voters without an address of their successor served for good

- **Found by:** an independent tester (a model), on real processes.
- **Symptom:** After a takeover, the new log removed the cut-off voters and replaced all its machines. The old region went on acknowledging writes.
- **Cause:** Neither side had an address of the other.
- **Fix:** `member remove` keeps a member in `Membership::removed_members` if an accepted loss has followed its addition, unless it answers as a
  current learner. Each member offers its list to those addresses every 2 s. The receiver never adopts such an offer, since the machine may
  belong to another cluster by now. It applies the rule for an announced successor, which now compares IDs too, because names are often reused.
- **Cost:** The field needs cluster version 3. It is written only if it is not empty, and then release 0.4.0 takes the list for a damaged one
  instead of exiting. The calls end only when a new member takes the address, or after 31 later such removals.
- **Test:** `test_removed_old_voters_stop_without_any_address_of_their_successor` failed without the fix.
- **Later finds:** [Members that move under their names](moved_successor_stops_no_old_voter.md), and
  [restarts of the old voters](old_voters_serve_after_each_restart.md).
