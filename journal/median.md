# The median of `customer`, term by term

## Problem

`customer` with `memory` had a p50 of 991 to 1,065 us, against a floor of 614 and a target of 740.

## Method

An experimental build drew its settings anew each second, the same on all nodes, and ignored the first 400 ms after a change. A
figure is the median of the p50 of each 10 ms, over three such seconds, with unchecked replies. Three figures are three runs on a
32-core host without steal time. Differences under 50 us are noise. The build also stamped each group's way through the replicas.

A first series included settings that overload the cluster, on a host with 1 to 3 cores of steal time. One backlog then spoiled all
later settings, in eight runs of nine.

## The account

`memory`, in us. The idle column is one run of the same path at 20,000 commands/s on a busy machine.

| Term | Idle | At 300,000/s | Cause of the excess |
|---|---|---|---|
| To the proxy | 29 | 75 | Four proxies take turns on a core |
| The proxy's queue | 6 | 58 | Batch spacing |
| Two crossings between zones | 400 | 400 | |
| To the leader's loop | 18 | 30 to 34 | I/O threads that are 60% busy |
| Half the time between two groups | up to 23 | 27 | |
| From the group to its results at the leader | 6 | 26 to 30 | 16 commands at once |
| From there to the responder's loop | 24 | 84 to 96 | The responder's loop. A sync takes 34 to 42 us to a follower that answers no proxy, and 70 to 98 to one that does |
| Until the responder queues the reply | 4 | 32 to 48 | The rest of its iteration, and the third acknowledgement |
| From the responder to the proxy | 19 | 110 | Its other sends, and the proxy's turn |
| To the client | 17 | 45 | The proxy's other replies |
| **p50** | **545** | **922 to 970** | |

So no single term is large. About 170 us are queues on the proxies' cores and spacing, about 120 the responders' loops, and about 50 the
leader. With `disk` (1,577 to 1,800 us), groups are 118 to 134 us apart, and the flushes add 550 to 900 us to the responder's wait.

## Each change by itself

| Setting | `memory` | `disk` |
|---|---|---|
| Pool by index, a passive follower that polls | 997; 948; 888 | 1,904; 1,562; 1,556 |
| Pool balanced by load | 1,013; 923; 878 | |
| Also a passive follower that sleeps | 986; 938; 890 | 1,844; 1,722; 1,757 |
| Also a pool that takes idle cores (chosen) | 970; 942; 922 | 1,800; 1,608; 1,577 |
| Chosen, two I/O threads for the leader instead of three | 1,090; 949; 934 | |
| Chosen, groups 35 us apart instead of 54 | 1,016; 1,008; 932 | |
| Chosen, a fixed spacing of 60 us | 957; 938; 900 | |
| Chosen, overdue probes 500 or 700 us later | 983; 891; 910 | 1,820; 1,732; 1,614 |

Wrong guess: we expected 100 us from a further core for the proxies. It saved 40 us before the submission. But the proxies then sent
more batches, and the replicas took 40 us longer. The pool's changes stay for a host with other programs
([core-reservation.md](core-reservation.md)), and because they free a core.

Probes are no longer a term: delaying them changed nothing. `late` had 941, 1,116 and 973 us, which is 0.97 to 1.18 times `customer`,
with the same work at the leader. Its reordered syncs make all followers active, which doubles the bytes between zones.

I/O threads for the responders would take their replies and encryption off their loops. On hosts of their own they have them. On a shared
host they cost two cores of the proxies, which has lost so far ([io-threads.md](io-threads.md)). That comparison predates the cheaper proxy and
the balanced pool, and is the next one to repeat.

We did not bisect the 6 to 16% that `memory` lost between bdd580a and d90e19c. The new work on each datagram that we know of, the nonce's
SipHash and the path prober, is 0.6% of a proxy's profile.

## Bytes between zones

Forwarding takes 641 to 652 bytes a command, and relays 811 to 839, against a target of 400. A command has about 175 bytes. It must
enter two other zones, and datagram and fragment headers add 7%. That is 375 bytes before any result, vote or key. Forwarding adds a
third crossing for two thirds of the commands, and relays one for each further replica of a zone, unless `protocol.copy_within_zones` is set.
So the target needs compression, which we did not build: it costs time on every commit, and a compressed size can reveal
one client's data to another who watches the network.
