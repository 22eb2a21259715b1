# Commits wait for a fetch that permits no vote after the gap (open)

- **Found by:** the author of [gap votes](../gap-votes.md), as their limit.
- **Symptom:** A majority needs a lagging replica, and nothing commits until that one has caught up.

| The replica | Attempt |
|---|---|
| Needs a checkpoint | `Replica::poll_gap()` also polled the gap voter during a transfer. The write then committed, and 40 seeds and the other gap scenarios passed. Not adopted: it changes a protocol rule without a long sweep or an independent test, and more replicas would reach the [wait for a last copy](../../docs/known-issues.md) that follows a gap vote and a transfer |
| Is unconfirmed after a reboot | `GapVoter::is_needed()` accepted a registered disk. The write committed, but `RebootedReplicaDoesNotVote` failed. Such a disk may have been rolled back, and only the leader's whole log confirms it. The view change's rules for unconfirmed logs were not extended to a log with a gap |
| Is empty or old | Not built. It has forgotten its votes until its recovery has copied the log |
| Meets a second view change | The model loses commits if it sends its log, or takes a new anchor: `BUG_LOG_SENT_WITH_GAP` and `BUG_GAP_ANCHOR_MOVES` |

- **Test:** `KnownIssueReplicaThatNeedsACheckpointVotesOnlyAfterItsTransfer`. A first expected failure showed the reboot. It was removed because
  `RebootedReplicaDoesNotVote` has the same steps, and requires the wait.
