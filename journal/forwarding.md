# Forwarding through the leader

## Problem

With the reservation faults fixed (`core-reservation.md`), `peak` with memory durability had a p50 of
324 us against a target of 250. About 100 us of it was the wait for the next batch, and more batches did
not help: each one costs its proxy five sends (29 us) and up to five receives, on the thread that is
already the busiest in the system. With 40 proxies, each of those replies also woke a process.

Nezha fans out from the proxy to save a hop. On one host a hop between polling threads costs 12 us,
which is less than the packets that save it.

## Options

32-vCPU machine, otherwise idle, memory durability, one run of 3 or 4 s each. Repeats of one
configuration differ by up to 30 us at p50, and several times over at p99.

| `peak` | Batches/s | p50 | p99 | Busiest proxy's load |
|---|---|---|---|---|
| Deadlines, 99% fast path | 60,000 | 397 us | 1.0 ms | 83% |
| Leader ordering, fan-out from the proxy | 40,000 | 324 us | 2.8 ms | 77% |
| The same | 70,000 | 307 us | 5.8 ms | 79% |
| Forwarding, every sync to all four followers | 40,000 | 340 us | 0.9 ms | 58% |
| Forwarding, prompt syncs to two followers | 60,000 | 283 us | 1.5 ms | 58% |
| The same, syncs 10 us apart instead of 20 | 80,000 | 291 us | 6.2 ms | 66% |
| The same, 20 us apart (chosen) | 90,000 | 252, 283 us | 0.8, 1.5 ms | 71% |

Forwarding by itself gained nothing, although we had expected 100 us: at the same batch rate, the wait
is the same and there is one more hop. What it buys is the room to double the batch rate. The leader's
ordering thread is then the limit, at 80% busy and 9 us a batch. Its profile is flat: receiving 30%,
the protocol 35%, and cache lines that cross to the execution and sender threads most of the rest.

| Other profiles | Fan-out from the proxy | Forwarding |
|---|---|---|
| `proxies`, sleeping, 40,000 batches/s | 1,229 us, p99 14.8 ms | 877 us, p99 3.0 ms |
| `proxies`, on pooled cores, 60,000 and 70,000 batches/s | 647 us, p99 8.5 ms | 520 us, p99 1.5 ms |
| `light` | 77 us (73 with deadlines) | 79 us |
| `peak`, disk durability | 1,491 us | 1,360 us; 2,261 us with prompt syncs to two followers |

With disk durability we expected fewer syncs to two of the followers to relieve the shared disk. Instead
every commit then waited for the slowest of three flushes, and not for the third fastest of five. So
where votes wait for a flush, all followers get every sync.

We also let `auto` choose forwarding without trials under load, in both modes. With disk durability that
was wrong: in three runs of 8 s, forwarding had a p50 of 1,229 to 1,655 us and deadlines 1,098 to 1,229,
because a follower starts its flush on the batch's arrival and not on the sync. There it must win trials.

## When it is used

The leader sends every payload four times, 240 MB/s at peak, and adds a hop. Across zones the hop costs
more than it saves, and on a small virtual machine the packets exceed its limit. So the condition is a
round trip under 80 us to every live follower, which in practice means one host or one rack. It ends at
three times that, because load alone lengthens round trips.

Forwarding is a mark on each batch and not a state of the cluster, so a change of policy needs no
agreement. It adds no commit rule: a proxy already accepted the leader's commit point.

## The roofline of `light`

A server that does no work shows 19 us. A send costs 5.5 us and a receive with its processing about 5.
With deadlines, the fourth replica gets its copy after four sends, and the proxy then reads four
replies: 19 + 22 + 5 + 5.5 + 4 x 2.5 = 62 us, against a target of 60. We measured 73.

Two changes, measured together, took deadlines from 87 to 73 us and forwarding from 83 to 79: a thread on
its own core yields only every 20 us, and a replica that executes on its ordering thread sends its queued
messages first.
