# Peer health: one comparison for leaders and routes

**Problem.** Three rules judged a leader, each with fixed limits: 35% of heartbeats lost, a round trip above 100 ms, or
both a slower network and a slower disk. A link with 80 ms and 15% loss passed all three. So did a link that was limited
to 70% of the load, behind which 80 to 87% of the commands failed, and so did a CPU quota once the failure detector had
adapted to it.

## Signals

| Signal | Verdict |
|---|---|
| The median round trip | A busy host raises it, and the leader's most. Not used |
| The shortest round trip of the last 150 to 300 ms | Chosen. A full queue or a longer path delays every sample, and scheduling noise only some |
| Loss, as 25 ms for each expected resend | Chosen, so that loss and delay add up. It comes from the heartbeats, which share the sockets and queues of the batches |
| The loss of the proxies' datagrams | Not built. A limited link shows in its queue |
| The sum of the squared lateness of ticks, over twice the window | Chosen. It is the mean wait of a message for a stall's end, whatever the cause. The smaller of two windows counts, so one pause does not |
| A proxy's probes through each relay | Not built. Each reply has its sender's delivery time to the leader instead, which costs two bytes and no packet |

A delay is worse than an alternative above twice that plus 3 ms, and much worse with another 10 ms. Leaders, election ranks
and proxies' routes use this one comparison. Streams and transfers use TCP, which can fail by itself, so they rank their
sources by the duration of their own reads.

## What failed

- An overloaded cluster handed over a second time 550 ms into the new view, because the view change's backlog looked like a
  slow link. The simulator's next 750 ms had 1,230 replies instead of over 3,000. A leader that begins under load now keeps
  its view for `protocol.slow_leader_timeout_ms`.
- A backoff of the handover alone cannot end a circle, since each follower looks better than any leader. So a replica goes
  on reporting a delay that vanished with its leadership. If every leader reaches its quota, the role moves four times and
  then stays.
- The single comparison kept a leader with 3 ms of extra delay and slower flushes, which 0.3.0 had replaced
  (`HandoverDelayIsTheSameInSeparateIncidents`). A margin of 2 ms also replaced one with only that delay, which load alone can
  cause. So the earlier rule for a slower disk together with slower links is back.

## Results

In the simulator, one handover follows within 1 s of a queue of 20 ms, 1.2 s of a quota of 30%, 1.5 s of flushes of 20 ms,
and 3 s of 30% loss. With 4 ms of jitter, 10% loss and a random pause of up to 50 ms every 50 ms, none follows in 20 s.

## Relayed confirmations

A restarted replica needed direct answers from f peers, so a majority whose followers reached only the leader stopped at a
restart. Heartbeats already pass on every replica's marks and incarnations. Only freshness was missing, so a peer now names
the replicas that have echoed a heartbeat which it sent after it first heard the new process.

## Saturation is no fault of the leader

Under overload one kill caused 2 to 4 view changes, and a run under ThreadSanitizer had 7 without a fault. Two rules allowed that:

- A leader with 8 MiB more to execute than a follower handed over after 200 ms, without any memory. A saturated leader always has,
  since it also encodes the results. That backlog is now part of the service delay, and the quick rule remains only for the entries of
  earlier views.
- Each successor looked better than any leader, so the role visited every replica. A leader that has been slow from its start, by
  about its predecessor's delay, now stays for 30 s, doubling. If every leader reaches its quota, the role moves once instead of four
  times. The price is that wait if two leaders in succession really are bad (`TwoLeadersWithACpuQuotaKeepTheRoleOnlyForAWhile`).

A leader without a majority suspects itself. A lagging replica that restored the majority read that as a resignation and won the
election, so commits waited 0.3 to 1.3 s for its fetch. It now gives that leader a round trip to resume.

These rules were reverted for a time (96df19a1), because a test of rolled-back disks stalled in 9 of 16 runs with them and in about 1
of 40 without. The cause was [elsewhere](bugs/follower_lacks_its_view_start.md), and why they changed its frequency was not found.
