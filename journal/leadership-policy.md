# One leadership policy, and view changes on slow links

## View changes that never finished

With 450 ms on every link, 0.1.0 never replaced a dead leader. Scenarios with 450, 900 and 1,500 ms found these fixed timeouts:

| Timeout | Failed from | Now |
|---|---|---|
| A candidate resigns without a majority after 325 ms. The term for the round trip used the round trip to the leader, which for the candidate is 0 | 450 ms of delay | Plus two round trips to a majority, and it doubles |
| A candidate resigns after 1 s without progress | Slow disks, or slow messages with fast heartbeats | The same |
| A rebuild starts over after 100 ms without an answer | A round trip of 100 ms, if the candidate must fetch | Plus two round trips to the farthest member, and it doubles |
| Round trip samples were capped at 1 s | | 10 s. The follower's timeout keeps the old cap: a dead leader's last samples are never replaced, and may be those of a pause |
| A TCP call ended after 3 s, with its handshakes | By arithmetic, 500 ms of delay | 4 s plus 16 of the kernel's round trips. Not tested on a slow TCP link: this kernel lacks `netem` |

Both terms are needed. The round trip lets the first view change succeed, and each failed one costs several round trips.
But it is unknown when the delay begins with the failure, and shows no slow disk. A timeout doubles only after a view change that
lasted long enough to expire, so competing candidates do not raise it, and a normal view resets it. The followers' timeout for a
silent leader does not back off: heartbeats keep arriving however long the link is.

With real processes and injected delay, the first command after the leader's death now commits after 6.4 s (450 ms) and 14.2 s (1,500 ms). Release 0.1.0 had none
within 45 s. One run each.

For TCP calls we rejected doubling: a peer that is really gone would hold a transfer or a shutdown for the longest timeout.
Recovery needed no change, since it retries for ever with one nonce.

Random seeds with slow links then found another endless series. The stall meter dated a pending record back to its previous update, which is 50 ms on an idle
replica. With `disk_stall_timeout_ms = 50`, every new leader resigned at its first periodic record. On a fast link that had gone unnoticed.

## Four successor rules

| Occasion | Rule in 0.1.0 |
|---|---|
| Election | Not lagging, then view order |
| Shutdown, `transfer-leader` | Not lagging, a recent heartbeat, then view order |
| Stalled leader | Any follower with shorter stalls |
| Slow leader | The most credit, within 4 MiB of the best follower |

Now an occasion only selects the candidates, and one rank orders them: stalled, silent, behind, view order. "Behind" is relative to
the other followers, because a leader's long queue makes all of them lag. So an election between two lagging followers now prefers the
one that lacks less, which the old rule ignored. `LeaderTimer` and `StallMeter` only measure.

A candidate used to yield only to replicas whose suspicion it had heard. So two often began at the same moment, and the later view won, whatever its rank. It now
yields to every better follower, which costs 6 ms if that one has died with the leader.

A stalled replica used to be no candidate at all. It is now the last one; see [full logs](full-log.md).

A follower asked a silent leader for a heartbeat every 2 ms for as long as the silence lasted, which helped to overflow a paused leader's
socket buffer. It now stops after `protocol.leader_timeout_ms`.
