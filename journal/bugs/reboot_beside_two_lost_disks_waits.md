# A reboot beside two lost disks waits for the operator (open)

- **Found by:** the author of the rules for [rebooted disks](../rebooted-disks.md).
- **Symptom:** All five replicas are connected, and nothing commits until `confirm-disk`.
- **No fix is possible:** Two cases have identical evidence. In both, A and B are empty, C has rebooted, and C, D and E end at the same entry.
  1. Nothing else was committed. The cluster should resume under its `log_id`.
  2. A, B and C had committed a further write, and C's disk was rolled back. Resuming would lose it silently, and reuse its position.

  The same holds if A and B are copies from before that write. Only the operator knows which case applies.
- **Tests:** `KnownIssueRebootBesideTwoLostDisksStopsCommits` is the first case, and `RolledBackDiskBesideTwoLostDisksAllowsAnAcceptedLoss` the second.
