# The leader hardly waits for a replica behind a slow link

- **Found by:** A tester model.
- **Symptom:** One of three replicas received 6 MB/s under a load of 11 MB/s. [The limit](rebuilt_replica_never_catches_up.md)
  was active for 2 to 12 s of 45, the lag grew to about 300 MB, and the replica was never ready. No write was lost.
- **Cause:** Up to eight pages share the link, so the replica advances in bursts that are 1 to 3 s apart.
  `CatchUpThrottle` takes 1 s without progress for a stall, and then needs 4 s of new samples. The replica also fetched no
  page in the first 13 s, whose cause was not examined.
- **Tried without success:** A stall bound of 4 s. The limit then started, but the lag still grew from 239 to 295 MB in
  25 s. Probably a rate from 4 s of such bursts is often below the minimum of 4 MB/s.
- **Outcome:** [The limit is gone](../catch-up.md). A replica whose link is slower than the compressed log stays behind.
- **A later attempt:** The leader's throttle followed its slowest live follower, with a window of 256 KiB and a floor of 125 KB/s. The
  replica with the slow disk still was not ready after 5 s, and eight other scenarios lost their rate. Beside one stalled follower, 123
  entries committed in place of 1,374. It was undone.
- **Tests:** `ReplicaThatAdvancesInBurstsCatchesUpInEach`, and the expected failure `KnownIssueReplicaSlowerThanTheLoadStaysBehind`.
