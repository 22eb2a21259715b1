# A late proxy in a higher view accepts a rollback (partly open)

- **Found by:** A tester model, in [the proxy's check of new leaders](proxy_that_saw_write_misses_rollback.md).
- **Symptom:** The proxy logged no `commits_lost`. After further view changes, it denied a write that it had acknowledged.
- **Cause:** It took the leader of a lower view for a deposed one. Once the views catch up, the log has passed its index.
- **Fix:** One rule: a view begins only after a majority has durably left all lower ones. So the proxy refuses the log if
  the leader of a lower view and a majority serve it, in replies to messages sent after the proxy entered its own view.
  Delayed and duplicate replies cannot count. A refusing proxy also fetches no more pages for a waiting `LOG.READ`.
- **Cost:** The proxy also refuses a rollback that lost views but no write. It could not serve those views before either.
- **Rejected:** Counting a majority without its leader. That majority can still wait for the holder of the write.
- **Tests:** `CommitWitnessTest`, `OldDiskScenario.LateProxyRefusesAMajorityInALowerView` and
  `test_paused_proxy_refuses_a_log_that_was_rolled_back[6]`.

## A proxy that returns after the views have caught up

- **Cause:** The proxy compared only indexes, and the log had grown past its own. A scenario showed a second way to that
  length: followers that missed the write hold later, unsynced batches, and the first view change keeps those.
- **Fix:** One rule: a proxy reports no commit of a new view until its leader has described the entries that the proxy saw
  commit, and it refuses only on a contradiction. The leader states its log hash at the proxy's index, if that is in memory.
  From its `ViewHistory`, it also states which process ordered the entries of the proxy's view, and where they end. A
  candidate extends the newest history among the logs that it reads, and followers receive it after the view has begun.
- **Why no intact log is refused:** A committed entry keeps its index, key and log hash in every later view. Each element of
  the history describes one view's first log by itself, so a missing element yields "unknown". A history belongs to one `log_id`.
- **Cost:** A probe has 17 more bytes, a heartbeat 8, a leader's reply and each result 9, and a view change log up to 1 KiB.
  Until a proxy has seen a commit in a view, the leader's replies have up to 43 more. If the new leader lacks the proxy's
  newest query, the proxy needs one round trip, in parallel with its resent batches. Each replica appends one record for
  each view. That record type is new, so an earlier build refuses the write-ahead log once it has one.
- **Rejected:** The history's request hash at a position. It is trimmed too, and needs a disk read at each failover.
  A separate record for the view history at each release of the write-ahead log: `LogCompactor` allows for one record there.
- **Left to [the wait after a reboot](../rebooted-disks.md):**
  The leader no longer has the proxy's index in memory or [on its disk](#an-index-that-has-left-memory), and either 32 later views have entries, or unsynced
  entries of the proxy's own view had filled the log to its index. Refusing on "unknown" would close both, but would refuse
  intact logs. Both remain only with `protocol.trust_rebooted_disks`, or several rolled-back disks;
  `TrustedOldDiskScenario` shows them. A view change still compares a proxy's commit only by index, so in the second case the
  replicas resume even if the proxy reaches them, and only the proxy refuses; that follows from the code, and has no test.
- **Tests:** `OldDiskScenario.LateProxy*`, `ViewHistoryTest` and `test_paused_proxy_checks_a_log_that_has_grown_in_later_views`.
  Every seed, and every scenario that verifies its history, now fails if a proxy logs `commits_lost`.
- **A side finding:** A draft also recorded the first view of a log, which is not needed. Its messages changed the random
  schedule, and `RetryStormScenario.QueuesInTheReplicasEndAfterThePeak` failed with seed 1, without any view change. Of the
  seeds 1 to 24, that draft failed 4, and 6dfbf6b fails 11 and 13. So that [backlog](overload_outlasts_its_cause.md)
  does not always end within the test's time.

## An index that has left memory

- **Found by:** A second reader (a model), who noted that the leader's disk often has the evidence.
- **Fix:** The leader reads the log hash at the proxy's index from its stored log, and withholds its evidence until then. No message changes,
  so proxies of release 0.4.0 gain too.
- **Why no intact log is refused:** The stored log has only committed entries, and a page is verified. A read that fails, or takes over 200 ms,
  yields "unknown". Of 120 seeds, 97 made such a read, and none logged `commits_lost`.
- **Cost:** A proxy that has missed more than `protocol.log_memory_bytes` of the log and a view change waits for one disk read, at most 200 ms.
  So does one that outlasts a restart of the leader. The reads run one at a time.
- **Still open:** The leader has recycled that part of its write-ahead log, skipped it by a checkpoint, or cannot read it in time. The history
  has no log hashes, and the proxy knows no request hash.
- **Tests:** `LateProxyRefusesARollbackBeforeTheViewHistory` and `LateProxyRefusesOtherUnsyncedEntriesOnTheLeadersDisk` were the expected failures.
  `LateProxyAcceptsAnIntactLogThatHasLeftMemory` also stalls the disk. `KnownIssueRecycledUnsyncedEntriesHideARollback` shows the rest.
