# A rebooted replica does not trust its disk

## Problem

A block device that is rolled back across a reboot leaves no evidence on its machine. With f replicas away and f
lagging, the cluster [resumed without an acknowledged write](bugs/rollback_across_reboot.md). Disk marks at the proxies,
their known commits and the view history each narrowed that case, and two expected failures remained. No evidence can
close it: the three replicas hold the same files as after a plain reboot.

## Options

| Option | Result |
|---|---|
| Trust the disk, as 0.3.0 did | No wait. `TrustedDiskResumesWithoutItsCommit` loses a credit. Kept as `protocol.trust_rebooted_disks` |
| Treat a rebooted disk as empty | Not built. A power loss on all replicas would need `accept-loss` |
| Record which replicas lag, so that the rest may resume | Not built. If any majority may overrule the record, it loses writes; otherwise a moving partition stalls without any reboot |
| Count an unconfirmed log as one possible failure | Chosen; [the rules](../docs/recovery.md#a-reboot). It waits only after more than f replicas were away |
| Also let the peers' tokens vouch for a clean stop | Chosen. A planned reboot needs no operator while f replicas are down |

A registration costs two round trips and a few flushes, once for each reboot. A heartbeat has 9 more bytes. Neither was
timed.

## Decisions

- **Tokens ride in heartbeats.** A heartbeat already echoes the receiver's boot nonce, so the offer, the check and the
  revocation need no message of their own. Those two fields also cross logs. Otherwise a named peer whose disk is lost
  could never end the wait, since an empty replica has no `log_id`.
- **A replica publishes its incarnation only once it is durable.** Heartbeats carried the value in memory, which was
  harmless while only incomplete disks took one. Now a second power loss would have made a complete disk look old.
  With that rule a higher incarnation still proves an old disk, so such a replica recovers, as before.
- **No view change starts that would wait.** A leader beside a registered follower confirms that follower by itself. A
  false suspicion in that time would have turned a delay into a wait for the operator.
- **`accept-loss` is allowed during a wait.** An operator who knows of a rollback must not have to confirm the disk,
  which would keep the `log_id`.
- **`DiskState` has two bytes,** those of the two booleans that it replaces, so old records decode as they are.
- **The proxies' checks stay.** The option needs them, and they expose some rollbacks of several disks.

## Wrong guesses

- *Only a confirmed disk can be the target of a rollback.* A disk can also return to its formatted state, or to that of a
  resumed copy. The first is now unconfirmed unless no peer has an entry, and the second counts as a copy again.
- *`confirm-disk` can take effect at once.* Spin found that a replica could then vote under an incarnation that no peer
  had stored, and take it again after a rollback. The confirmation now waits for f replies.
- *A mark in `/dev/shm` means that no reboot hides a rollback.* A device can run on another machine and return, rolled back
  to a point after the first machine's mark. The mark and `identity.origin` now share a random ID, which each start
  without a valid mark replaces. If a full disk prevents that write, the ID stays, and this case remains.
- *Any other token means that the recorded one is gone.* A tester model answered from an empty spare on another machine,
  brought the original back, and rolled the stopped replica back to its record: a write was lost. `accept-loss` without
  the named peer lost one too. A token now counts up from a random value, which identifies its memory. A peer with
  neither that memory nor a disk needs the operator's word, and `accept-loss` needs a named peer.
- *Five connected replicas always resume.* Two copied directories count as lost disks, so a reboot of a third machine
  needs `confirm-disk`. A renewal could read all five logs, but would change the `log_id`.
