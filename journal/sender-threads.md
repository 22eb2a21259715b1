# Sender threads

[I/O threads](io-threads.md) have replaced these.

## Problem

A leader sends about 130,000 times a second at 4 to 5 us each. That is 60% of its one ordering
thread before any protocol work, and `sendmmsg` does not make a send cheaper.

## Options

Sender threads take plaintext from a single-producer ring, encrypt it and send it. The owner keeps
the sequence numbers, and each job carries its key, so a key rotation needs no synchronization.

`transport_benchmark 8 130000 2 ...`: 8 clients, 130,000 requests/s, 2 us of work each. 32-vCPU AMD
EPYC virtual machine, load average about 10 from builds, one run of 2 s each.

| Sends | p50 | p99 | Cores |
|---|---|---|---|
| On the event loop | 89 us | 219 us | 9.0 |
| 1 sender thread | 37 us | 141 us | 10.0 |
| 2 sender threads | 29 us | 114 us | 11.0 |

## Wrong guesses

- **Every node can offload.** With `send_offload = on` and `polling = on` for 5 replicas and 8 proxies
  on one otherwise idle 32-core machine, the proxies went from 7.9 to 15.8 cores and starved the load
  generator. A cluster can have more proxies instead, so `auto` applies only to replicas.
- **A rate threshold.** The first rule started at 80,000 sends a second, and only while the loop had a
  core to spare. But a send that wakes a sleeping proxy costs about 17 us, so a leader of 40 sleeping
  proxies would saturate below that rate, on a machine without spare cores. The rule now measures the
  time spent in sends, and starts at 35% of a core.

## A sender without a core

A fault-free `soak` had 8 view changes in 15 minutes, and 6 in 6 minutes when we repeated it. We suspected
the slow-leader handover, or a stalled ordering thread. The logs ruled out both: all four followers
suspected the leader within 0.3 ms of each other, and the leader joined their view change 0.1 to 0.2 ms
later. So its event loop ran, and only its output had stopped. A sender thread that is rarely used has no
reserved core, and the seven unreserved cores were saturated by background work. While it waited there, the
event loop held back all further messages, heartbeats included, so that they could share datagrams.

| Option | Verdict |
|---|---|
| Heartbeats bypass the sender threads | It hides the stall from the followers, and commits still wait. Not built. |
| Keep a core reserved for each sender | Background work loses two more cores, and small hosts have none to reserve. Not built. |
| The event loop takes the jobs back | Chosen. |

Each job has a flag that its sender claims. If the oldest job stays unclaimed for 150 us, or in progress for
2 ms, the event loop claims and sends the queued jobs, and sends inline until the thread has run again. The
thread now sleeps on a semaphore, because with a condition variable the event loop could wait for a mutex
that the descheduled thread held. The leader of one `soak` run of 48 s took over 436 times.

Afterwards, no node logged a warning or a suspicion in a checked `soak` of 11 minutes. That run still failed: 0.6% of its commands
were refused or unanswered, and we lost its summary, so the cause is unknown. That host's disk had slowed down in other runs.
