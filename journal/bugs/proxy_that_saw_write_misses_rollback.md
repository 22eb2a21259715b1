# The proxy that acknowledged a write can miss the rollback that loses it

- **Found by:** A tester model, in the fix that lets proxies expose old disks. 0.2.0 loses the write in every such case.
- **Symptom:** A follower's replies did not reach the proxy during a write. Its disk was then rolled back in place across
  a reboot, the leader stopped, and the third replica lagged. The same proxy answered null to `REQUEST.GET`.
- **Cause:** A proxy learns a replica's mark only from that replica's replies. Nothing compares the position that the
  proxy knows with the resumed log.
- **Fix:** One rule: each view begins with every index that an earlier view has committed. Probes carry the proxy's highest
  such index. A candidate that reads a rebooted replica's log and would break the rule recovers instead, so the write returns
  with its holder. A proxy also checks each leader's first index, and refuses the log if it is lower.
- **Rejected:** Comparing the leader's current position. A delayed reply or a restarted leader's execution backlog gives a
  false alarm, and other proxies' writes hide a true one. The view's first index never changes.
- **Cost:** A probe and a leader's reply have 16 more bytes, and every reply one more. A proxy reports no commit of a view
  before it has heard that view's leader. The candidate that recovers may not be the one with the old disk.
- **Limits:** If the probes come too late, only that proxy refuses. One that also misses a further view change needs
  [more than the index](proxy_in_higher_view_accepts_rollback.md).
- **Tests:** The five scenarios `OldDiskScenario.*ProxysCommit*`.
- **Review:** A second model read the changes to `OldDiskScenario`. Both new settings of its fixture are off by default,
  and only new scenarios reset the invariants, so the earlier ones are as strict.
