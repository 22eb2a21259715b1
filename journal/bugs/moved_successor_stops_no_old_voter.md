# A successor that had moved under its names stopped no old voter

- **Found by:** an independent reader (a model), who refuted the argument that it equals a clone.
- **Symptom:** The standby took over, and then moved to addresses that the old voters' file lacked. They heard its announcements, and served on.
- **Cause:** Voters with known names and IDs at unknown addresses counted as a clone.
- **Fix:** `accept-loss --voters` records where each new voter has answered it, in `Membership::takeover_voters`, and later generations
  carry that on. If two of those are addresses at which an old voter calls these members, the takeover was no rehearsal, and it
  [suspends](old_voters_serve_after_each_restart.md) that voter. Each record names its epoch, since a clone inherits the earlier ones.
- **Rejected:** Comparing the members' own addresses. Each change overwrites them, and a takeover of release 0.4.0 leaves a clone with the original's.
- **Cost:** The field needs cluster version 3. It keeps the newest 31 records.
- **Limit:** A move [before the takeover](../outdated-members.md) still equals a clone.
- **Tests:** `test_old_voters_stop_for_a_successor_that_has_moved_under_its_names` was an expected failure. `AnnouncedSuccessorTest`, and
  `BUG_TAKEOVER_ADDRESSES_IGNORED` in the model.
