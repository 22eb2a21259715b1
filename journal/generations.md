# Generations: changing members and versions without a stop

## Problem

Every release and every new command needed a stop of all nodes, the number of replicas was permanent, and a lost region
meant a restore. `replica_count` appeared in 47 files, and stored arrays and masks have seven slots.

## Design

One entry, the seal, ends a generation and names the next ([manual](../docs/membership.md)). The alternatives below were
rejected on paper, not built.

| Question | Choice | Rejected |
|---|---|---|
| How does the protocol name a replica? | By its index among the generation's voters. `PeerRouter` maps that to a transport slot | A voter mask over permanent IDs: it widens every stored array, mask and heartbeat |
| How is `Replica` reset? | It is rebuilt around the same log | Resetting its 19 parts: each later field would need a reset too |
| How are generations kept apart? | The agreement fingerprint covers the generation, at no further byte | A check of the view in each message: several have none |
| Where is the list stored? | In one file, before the entry record | The write-ahead log and checkpoints: a node needs its slot before it opens either |
| How does the first leader start? | By an ordinary view change from a view that nobody leads | Leading at once: it saves a round trip, but needs its own rules for restarts and reboots |
| How does a learner get entries? | It polls, and streams log pages like a replica that catches up | Pushes from the leader: state and bandwidth on the critical path |
| How is a learner added? | By a seal | An ordinary entry: a second mechanism, to save one short pause |
| What identifies a member? | Its slot plus the first view of the generation that added it, which is never reused | The name alone: a removed member's old directory would rejoin under it |
| May a replica with a [gap](gap-votes.md) acknowledge a seal? | No, and the leader refuses a seal while its majority needs such a replica | Carrying the suffix into the next generation: replicas that lack the seal drop their uncommitted entries, which may be the gap's second copy |
| How does a standby take over? | A forced generation of incomplete voters, then the existing `accept-loss` | A second planner for learners |

The batch format has no version attribute. Version 2 only adds commands and options, and the proxy refuses those before
it submits them. A version that changes an existing command will need one.

## Measurements

Each is one run of `cidrel bench` with every reply checked, on a shared 32-vCPU machine with a load average of 50 to 150.
The generator fell behind in all of them, so the times are upper bounds.

| Procedure | Load | Result |
|---|---|---|
| 3 to 5 to 7 to 3 voters, then to three others | 20,000/s | No error or violation. Longest gap 64 ms; each command took 170 to 280 ms |
| The same | 300,000/s | Not measured: seven replicas on one busy disk were overloaded before the first change. No violation |
| Three learners at an 80 ms round trip with 0.1% datagram loss | 60,000/s | 160 to 310 ms behind, estimated from positions. The emulator drops no TCP segment |
| A planned switch to them, and back | 60,000/s | No error or violation. Longest gap 443 ms; the commands took 940 and 730 ms |
| `kill -9` of all voters, then `accept-loss --voters` | 20,000/s, unchecked | The preview took 0.25 s, the confirmation 0.32 s, and the next commit 0.86 s |

Scenarios catch the first nine seeded bugs of the seal. Within 100 seeds or 45 s, random runs catch all of those but
`entry-ignores-disk-id` and `gap-voter-acknowledges-seal`, and also `learner-counted-in-quorum` and
`removed-voter-discards-data`, which were added later. The ten cases of `seal.pml` take 6 CPU-seconds.

## Failures and wrong guesses

- I assumed that mismatching messages would always spread a generation. After an accepted loss, the old region serves
  itself and sends nothing to the standby, so it was never fenced; the simulator's first 100 seeds showed it. Replicas now
  announce to silent members twice a second, and ask for an answer.
- A learner took a checkpoint with a view from before an accepted loss for abandoned state, and discarded it in a loop. It
  now discards once for each epoch.
- `seal.pml` with three views and the fast path had not finished after 17 minutes and 17 GB. It runs two views with the
  fast path and three without.
- `accept-loss` looked only at voters, so learners with later writes discarded the last copies. It now refuses while a
  running member outside the voters has committed more, and `--voters` is bound to the source of its preview.
- A ready learner proves only that it reaches the old voters. Learners that could not reach each other, or only over TCP,
  took the seal and stopped the cluster. `set-voters` now has each new voter and each proxy probe the new voters.
- After a change, "replica 2" in a message was a voter index, while a learner had the name `replica-2`. Messages now use
  the members' names.
- An empty learner followed whichever source had answered last, and so adopted one log's checkpoint under the ID that a
  reformatted voter had drawn (3 of 1,500 seeds). Empty sources no longer answer, and a learner leaves a live log only for
  a serving one.
- The disk of a former sole voter that is rolled back to that generation resumes alone. No file records the later members,
  so this became an assumption.
