# Packets: the roofline, batch spacing, and deadline against leader ordering

## Roofline

Unit costs on the 32-vCPU machine: a UDP send 4 to 5.5 us (17 us if it wakes the receiver), a receive
with decryption about 2 us, a TCP request and reply about 14 us at the proxy, execution 1.1 to 1.4 us a
command, a durable write 230 to 330 us with five writers on the one disk.

With C commands/s, B batches/s, S sync rounds/s and P proxies:

| Thread | Per command | Per batch | Other | At C = 300,000, B = 40,000, P = 8 |
|---|---|---|---|---|
| Busiest proxy (4/3 of the mean) | 1 read, 1 write: 14 us | 5 sends, 5 receives: 35 us | | 70% + 17% |
| Leader, ordering | | 1 receive, log and record: 5 us | acknowledgements | about 40% |
| Leader, execution | 1.3 us | | | 40% |
| Leader, senders | | 1 send (2 with disk durability) | 4 sends a round | 22% + 44% at S = 20,000 |
| Follower, ordering | | 1 receive, 1 send: 10 us | 1 receive a round | about 45% |
| Disk, each replica | 0 flushes | 0 flushes | about 6,000 flushes/s whatever the load | saturated |

There are no wake-ups while every thread polls.

The floor of `peak` is then the 40 us that a server without work shows, plus half the spacing P/B (100
us), plus about 100 us from submission to commit, plus the queueing in a proxy that is 87% busy. That
is 240 us before any queueing, against a target of 250. More proxies cut the queueing but lengthen the
spacing, and 32 cores hold no more than 10 beside 8 generator workers. With disk durability, add 1.3
to 1.5 flushes.

## The batch rate

The leader sets a spacing that keeps the total at `protocol.max_batch_rate`. Memory durability, one
sender thread, idle machine, one run of 4 s each. "Wait" and "commit" are medians at the busiest proxy.

| Batches/s | Proxies | p50 | Wait | Commit | Leader's sends/s |
|---|---|---|---|---|---|
| 40,000 | 8 | 422 us | 85 us | 150 us | 119,000 |
| 60,000 | 8 | 487 us | 23 us | 223 us | 135,000 |
| 90,000 (86,000 reached) | 8 | 446 us | 7 us | 252 us | 137,000 |
| 40,000 | 10 | 422 us | 154 us | 112 us | 99,000 |
| 60,000 | 10 | 446 us | 35 us | 256 us | 120,000 |
| 90,000 | 10 | 532 us | 19 us | 315 us | 139,000 |

What a higher rate saved in waiting, it lost in the leader's sender thread, which saturates near
130,000 sends a second. So syncs and replies now have a thread each. With two threads we
expected 60,000 to win, and it did not: p50 was 565, 631 and 1,098 us, against 397 to 438 us at 40,000 in
three earlier runs with one thread. These ran on different hosts, but nothing showed a gain, so the
default is 40,000. The first default, 100,000, was a
guess from the send cost alone; it forgot the syncs, which are two thirds of the leader's sends.

When the sender's ring was full, the loop sent inline, overtook the ring, and proxies took the
reordering for loss: 16% of batches were resent. Now the loop stops flushing while a sender is 8 jobs
behind, and messages share datagrams meanwhile.

## Deadline against leader ordering

| Load | `deadline` p50 | Leader's sends/s | `leader` p50 | Leader's sends/s |
|---|---|---|---|---|
| `light`, memory | 89 us, 100% fast | 15,500 | 87 us | 47,600 |
| `light`, disk, 1 flush in flight | 795 us, 92% fast | 18,500 | 811 us | 45,500 |

At `peak`, deadlines put 86 to 91% of commits on the fast path with 47,000 sends a second, but the hold
(110 to 200 us, because a proxy takes 25 us just to send five copies, and threads queue) exceeds the hop
that it saves (about 30 us). `auto` finds that by its trials, and then orders at the leader 93% of the
time. We expected the fast path to win on latency at light load; on loopback it only ties, and wins on
packets.

[ordering-selection.md](ordering-selection.md) describes what replaced these trials.

`auto` at first ran trials from 1,500 batches/s. One sequential client reaches that, and it then left
deadlines over differences that were noise. Trials now need 12,000.

A stalled replica once pushed the 90th percentile of the delay, and so the hold, to 25 ms. The hold is
now capped by twice the 25th percentile. We did not measure that change, or restamping into the
future, or voting again after a repair, by itself.

## Forty proxies on one machine

They cannot poll, so each command woke a proxy that could only wait for its spacing. A proxy without a
reserved core now sleeps through client events until its next batch. In three alternating pairs, at
40,000, 60,000 and 90,000 batches/s, the p50 of `proxies` went from 16.4, 6.4 and 28.6 ms to 6.4, 5.6 and
6.5 ms, and the p99 from 216-482 ms to 28-36 ms (together with the cap on the hold). That is still ten
times the target. Each batch's five replies wake the proxy up to five times, at 17 us to the replica and
as much to the proxy. `core-reservation.md` and `forwarding.md` continue from here.

One flush in flight against two, at `light`: 795 against 647 to 975 us in separate runs, which decides
nothing. `wal-write-path.md` has the measurement that chose two.
