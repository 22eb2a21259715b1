# The proxy that acknowledged a write can miss the rollback that loses it (open)

- **Found by:** A tester model, in the fix that lets proxies expose old disks. 0.2.0 loses the write in every such case.
- **Symptom:** A follower's replies did not reach the proxy during a write. Its disk was then rolled back in place across
  a reboot, the leader stopped, and the third replica lagged. The same proxy answered null to `REQUEST.GET`.
- **Cause:** A proxy learns a replica's mark only from that replica's replies. Nothing compares the position that the
  proxy knows with the resumed log.
- **Tried without success:** Nothing yet. A proxy could refuse a leader whose log ends before that position.
- **Test:** None for this variant. `test_rollback_in_place_across_a_reboot_loses_no_write` is the expected failure of the
  case without any proxy's evidence.
