# Overloads that outlast their cause

## Problem

Three observations: a simulator seed in which clients' retries kept every reply late, a real run on a starved
host with 30 view changes and a p99 of 6.9 s, and a failover of 2.5 s with two lagging followers. The simulator
charged no processor time, so it could show only the first. It now can charge time for each byte sent or received.

All figures here are simulated, from one or two seeds of `OverloadScenario` or its drafts. The logs of the real run
were not kept, so the causes below are ones that it could have had. None of this was measured on separate machines.

## Retries

1,500 clients offer 1 MB/s to disks of about 1.3 MB/s, close their connections after 100 ms, and retry at once.
After a disk stall of 1 s, the next 2 s had no reply in either seed, and the third second 0 and 115. With disks of
1 MB/s there was none in 4 s.

| Option | Verdict |
|---|---|
| The leader refuses batches while its queue is older than some time | Proxies resend a refused batch, so the dead work only moves. No constant suits every client's timeout. Not built. |
| A proxy waits while commands of departed clients are in flight | It then submits everything that has queued, which is again more than fits in a timeout. Not built. |
| A limit on a proxy's bytes in flight, reset by timeouts, and newest commands first | Chosen. |

The limit bounds the replicas' queues in time, by the timeouts that the clients actually have. It needs the
reversed order: the oldest queued command is the one whose client is about to leave. The two were not measured
apart. With both, the four quarters of a second after the stall had 120, 251, 310 and 260 replies, of 375 offered,
and the rate was back at 375 after 1.5 s. With the slower disks they had 132 to 254.

A real client's close is a FIN, which the proxy must treat as a half-close, so its queued commands stay. The
simulator had only resets, and now has both. A client that gives up without closing is noticed only at
`proxy.request_timeout_ms`. While the limit delays commands, the oldest can starve until they get `OVERLOADED`.

## Starved processors

Eight proxies, 4,000 commands/s. For 2 s the replicas need four times as long for each byte, and the leader is
paused repeatedly. We expected the resends of each view change to cause the next one. A backlog of 3 MB caused no
second view change, so those resends are still not paced. The counts of bytes showed other causes.

| Cause | Fix | Effect |
|---|---|---|
| A slow leader looks unreachable, so proxies chose a relay. Relayed replies had no evidence of loss, so every timeout resent the batch to all replicas | A reply names the newest message that came by either path | 50 MB of batches in the first second, then 9 MB |
| Followers dropped a batch after 500 ms. A leader with a longer queue then had to send them every payload | They keep it for up to 10 s, until a much later batch is synced | 173 replies in the 750 ms after the starvation, then 4,512 |
| A replica that installed a view asked for gaps beyond its target, found that request satisfied, and repeated it in every poll | It stops at the target | One replica had sent 983 requests in 150 ms |
| Round trips of the overload set retry timers of 1.5 s, and nothing committed until one expired | A first timeout is at most 100 ms | One seed in eight had 94 replies in those 750 ms; all eight then had over 3,000 |

A proxy that uses a relay still sends each batch to the leader by both paths.

## Two lagging followers

Two followers miss 2 s, about 5 MB, and the leader crashes 100 ms after their return. The least that they can
fetch is twice the gap. They fetched up to four times the gap, because a timeout repeated a whole window of
payloads, or 4,096 keys, at a replica that was still answering the first request. The duplicates also delayed the
leader enough for a false suspicion.

| Rule at a timeout | Outage at 60 ns a byte | Fetched |
|---|---|---|
| Repeat everything | 1,296 ms | 23 MB |
| Postpone while earlier answers arrive | 1,311 ms | 19 MB |
| Repeat only the last 36 payloads of each holder | 738 ms | 15 MB |
| Also only the last 36 keys. From here the crash is after 50 ms | 486 and 1,138 ms | 2.1 and 3.6 times the gap |
| Repeat the last 4 payloads, once answers have stopped arriving | 478 to 623 ms in eight seeds | 2.0 to 2.1 times the gap |

The old rule's cost depends on the schedule: with the crash after 50 ms it fetched 2.5 times the gap in one seed,
and passed the scenario's bounds in the other. So the gain is in the worst case.

The outage is still about twice the time that one follower needs to receive its gap, and a majority cannot commit
without that copy. Serving one follower first could halve it where the senders are the limit. In the simulator
receiving costs as much as sending, so it could not be judged, and was not built.

The scenario's first bound, 1.5 times that time, remains out of reach: six seeds took 0.6 to 2.01 times, and five of
them at least 1.58. By estimate, keys, headers and the new load alone bring the two senders to 1.5. The bound is 2.25.
With the postponement of repeated requests removed, six seeds took 2.8 to 4.7 times, so that bound detects the bug. A
second test has the bound of 1.5 for the crash after 100 ms, which first showed it: 0.9 to 1.2 times, and 4.5 to 5.5
without the postponement.
