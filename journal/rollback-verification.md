# Checking the rules for rebooted disks

## Problem

[The rules](rebooted-disks.md) came from a randomized model without checkpoints, transfers, founding or an operator.
`spec/` left out old disks, and the simulator restored one only when it was sure to be detected.

## Spin

One model of everything would not fit two CPU-minutes, so four small ones each prove what another assumes:
`reboots.pml`, `unconfirmed_logs.pml`, `shutdown_tokens.pml`, and `incarnations.pml` with `ROLLBACKS`. The first three
take 101 CPU-seconds with all their seeded bugs.

- A token is not a value, only the fact that it still matches. So the number of faults is unbounded.
- A candidate may count all its logs as unconfirmed. That stands for further reboots and adds no state. Without it, a
  reachability probe showed that runs with one rollback never used the rule for f+2 logs.

These sizes were tried and left out:

| Model | Size | Result |
|---|---|---|
| `reboots` | 3 views, a rollback of replica 1 | holds, 2.9 million states, 52 s |
| `reboots` | 2 keys, a rollback of any replica | holds, 2.0 million states, 35 s |
| `reboots` | 5 replicas; 3 views with any replica; a rollback and a reboot of any replicas | each unfinished after 70 s |
| `shutdown_tokens` | 5 replicas, 2 snapshots | holds, 2.2 million states, 25 s |
| `incarnations` | 5 replicas, 2 and 1 faults | holds, 0.4 million states, 14 s |

## Simulator

Disk marks expose most rollbacks, so the faults also drop heartbeats and restart proxies and peers.

With the earlier protocol, 10 of 183 seeds broke a vote. With the invariants switched off, 2 of 500 seeds lost a write in
the clients' history, and in 2 more a backup would have ended before an acknowledged write.

Wrong guess: that the existing invariants would catch a broken rule. Five seeded bugs survived 200 seeds, so
`DiskStateChecker` compares each step with the messages that justify it. The first failing seed of each bug:

| Seeded bug | Without the checker | With it |
|---|---|---|
| `rebooted-disk-trusted` | 5 | 6, by a timeout |
| `restart-confirms-disk` | 10 | 3 |
| `registration-keeps-incarnation` | 1 | 2 |
| `registration-needs-f-peers` | none of 200 | not run |
| `registration-keeps-view` | none of 200 | 2 |
| `adopted-view-led` | none of 200 | 2 |
| `view-change-trusts-unconfirmed-log` | 159 | 98 |
| `rebuild-ignores-forgotten-vote` | 159 | 98 |
| `view-installation-confirms-disk` | none of 200 | 3 |
| `stale-sync-confirms-disk` | none of 200 | 142 |
| `confirmed-before-catching-up` | 25 | 3 |
| `shutdown-record-not-written` | not run | 7 |
| `shutdown-token-not-revoked`, `shutdown-token-not-compared` | not run | none of 300 |

Of 1,500 seeds, 665 registered a disk, 329 rebuilt a log from unconfirmed ones, and 269 confirmed a disk by tokens.

## Findings

1. `confirm-disk` during the second round let a replica vote with an incarnation that no peer had stored, and take it
   again after a rollback. `reboots.pml` assumes fresh incarnations and missed it; `incarnations.pml` shows it. The
   confirmation now waits for f peers.
2. A peer that could send but not receive counted as connected, so a waiting majority reported no wait (3 of 200 seeds).
3. The first leader, rolled back to its formatted disk before any peer had heard it lead, led view 0 again. A proxy then
   acknowledged a write that the log lacked. One seed showed it, and `FoundingScenario` repeats it. A formatted disk is
   now confirmed only if every peer knew its process before founding. Registering every founder would also work, but
   would add a view change to each new cluster.

Two failures of those 1,500 seeds concern history gaps, not reboots, and both follow
`damage_only_executed_copy`:

- A transfer across a gap waited for every peer, so two of three replicas committed nothing. A majority now suffices.
- `LOG.READ` reported a position as lost while cut-off replicas still had it in their write-ahead logs ([fix](history-gaps.md#wrong-guesses)).

## A replica that returns in a reused view

A rolled-back leader whose disk the operator has wrongly confirmed can begin the same view again. The holder of the lost write
then resumed as a follower of that view number, and reported its own commit position to the proxies until a heartbeat exposed it.
Their later commands timed out. `test_holder_of_a_lost_write_stops_and_keeps_it` met this in 12 of 20 runs on two loaded cores.
With logs of equal length, the holder did not notice anything within 1 s (`HolderOfALostWriteDoesNotResumeInAReusedView`).

Heartbeats already carry a checksum of the view's start, so a restarted replica compares it before it takes a role. The same
checksum in every reply and acknowledgement would also cover a holder that returns from a partition, but costs bytes on the commit
path for a case that needs a false confirmation. Such a holder stops only when the logs contradict each other.

A follower first got that start a round trip after it had entered the view, which [left a window](bugs/follower_lacks_its_view_start.md).

## Delayed requests voided a planned reboot

A delayed `RecoveryRequest` replaced the sender's token after that had stopped cleanly, so its reboot needed an operator.

| Option | Result |
|---|---|
| Let the simulator wait for the last delayed copy | Hid the bug. Reverted |
| Ignore requests of another process, by its boot nonce | Misses the usual case: the process that recovered is the one that stopped, and its successor has not been heard yet |
| Name the token to replace | Misses a peer that no copy of the request had reached |
| **Echo the receiver's newest heartbeat, and ignore an echo from before the sender last took part** | Chosen. It needs no timeout, and an ignored request is only a lost one, so the model is unchanged |

A second cause looked the same: a delayed heartbeat made a dead replica appear connected, so the stopping one counted f+1 peers and
wrote no record. Beyond f peers, it now counts only those that have echoed one of its recent heartbeats.

## An expectation of the simulator that was too strong

- After `accept-loss`, every history had to become whole, even if the surviving disk had skipped a gap in a state transfer and the
  simulator had wiped the other copies. Such a disk no longer counts as a survivor.
