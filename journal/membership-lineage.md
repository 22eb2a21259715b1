# Which log a generation belongs to

## Problem

Members were added beside the log's identity. A Membership was ordered by (epoch, generation), and any node could pass it
on. Testers showed in 13 scripts that this order means nothing between two logs: a returning disk, a test clone or an
unfinished takeover moved a serving cluster into a generation that its log never had, and a replaced log served for good.

## Design

| Question | Choice | Rejected on paper |
|---|---|---|
| How does a node know the sender's log? | The sender appends its lineage, its view and whether it serves. Release 0.4.0 ignores that, and its own reports are judged by the seal's log IDs | A field in the Membership: it needs a cluster version, and a renewal changes the log without a seal |
| How is a clone told from a restore? | By the direction of the contact. An announcement moves a member only within its log. It changes logs only for an answer from an address that it has itself | Comparing lineages: they are equal. "Unless my log serves": a clone would capture the original during any outage |
| How do old voters find their successor? | A serving voter asks its silent members over TCP | The successor remembers removed members: it needs stored addresses and slots, and a clone would do the same |
| When may a renewal stop a member? | If it serves, and the member's log has not served for 10 s or since the start of the process | Always: a mistaken restore of former voters would stop the real log |
| Two logs that replace the same one? | The one that has not been serving stops. If both have, the renewal stops. Either keeps its data | The higher epoch alone: a lost standby that returns would end a renewal. Ignoring each other: built first, and a tester spent funds twice |
| How is a takeover undone? | It is not begun: the generation and the plan arrive in one call. Only an established log spreads | Holding the forced generation in memory: its recovery writes metadata |
| How does an absent voter keep its vote? | It takes the seal's tokens over, on local evidence | Incarnations in the seal: a format change. Refusing the change: a dead voter must stay replaceable |
| What becomes of a pending seal at a loss? | It ends only a generation of its own epoch | Dropping it: a committed one at the base of the log would remain |

The decisions are in `ReplicaMembershipSelector` and `ProxyMembershipSelector`, which the process and the simulator share.
`spec/lineage.pml` has the rules, and `lineage_faults.cc` combines them with random seals.

## What remains

- A cut-off region serves until its first discovery after the reconnection, within about a second. If it has no address of
  that log, see [outdated members](outdated-members.md).
- A renewal serves under its own ID until it [reaches the log that has kept its majority](bugs/restored_learners_serve_beside_voters.md).
- A node of release 0.4.0 still adopts by the old rule, and may pass a wrong generation on.
