# The load generator

## Problem

The generator shares 32 cores with the cluster, and whatever it adds counts against a target of
250 us. It needs 20,000 connections, which is also the limit on open files of one process, and it
must keep every attempt for the check.

## Design

- **Workers only send and record.** Each is a process with one edge-triggered epoll set. A command
  is a fixed-size struct from which its text, memo included, can be derived again, so a record is
  about 150 bytes with its reply and not 300. Records go through a pipe, 4 KiB at a time.
- **The parent computes everything**, and polls the pipes every 4 ms, because a blocked reader would
  make each write pay for a wake-up. It used 0.05 cores at 300,000/s.
- **The check runs after the load** by default. Streaming it took 0.30 cores at 100,000/s, and adds
  `LOG.READ` traffic to the cluster under test.
- **Accounts are funded lazily.** Crediting 10 million accounts first would cost each run many
  seconds. The first write drawn for an account becomes a credit instead. Under 0.1% of commands were
  declined in `peak`. The cost is more credits than a steady state has, and a state that grows
  during the run; `--preload` gives the other behavior.

In a profile against the floor server, 85% of the workers' time was in the kernel, so there is
little left to gain in this code.

## Measurements

All were taken while other builds and tests ran on the machine, so only large or repeated
differences count. The floor server answers each command at once.

| Load on the floor server | p50 | p99 | Send lag p50, p99 |
|---|---|---|---|
| 300,000/s, 20,000 connections, 6 spinning workers, 8 servers, delayed acknowledgements | 48 us | 696 us | 4 us, 103 us |
| 10,000/s, 100 connections, 1 worker | 17 us | 52 us | 0 us, 16 us |

### The tail came from delayed acknowledgements

p99 was 14 times the median against a server that does nothing, and the send lag did not explain it.

The first guess was BBR, which is this machine's default and paces packets. It was wrong: at
100,000/s over 7,000 connections, three alternating runs gave a p90 of 158 to 166 us with BBR and
137 to 182 us with Reno.

The same rate over 200 connections had no such tail. With thousands, a connection is usually idle
for longer than the 40 ms for which TCP delays an acknowledgement, so most replies leave a timer
behind. Timers expire together at each 4 ms tick, and on loopback they are armed on the core that
sent the reply, which is the server's. That mechanism is inferred from the figures, not traced.

| 100,000/s, the quietest of three rounds | p50 | p90 | p99 |
|---|---|---|---|
| 7,000 connections, delayed acknowledgements | 48 us | 166 us | 447 us |
| `TCP_QUICKACK` 1 after each read | 44 us | 120 us | 283 us |
| `TCP_QUICKACK` 2, which keeps delaying later acknowledgements (chosen) | 36 us | 103 us | 231 us |
| 200 connections, delayed acknowledgements | 20 us | 38 us | 77 us |

Clients on other machines would run those timers themselves, so this removes an artifact of the
single machine. It costs the worker one more packet for each reply, after the reply is timed.

Against real proxies, the moment of the acknowledgement matters too. Sent right after the read, it
delays the worker's next reply, and is processed on the proxy's socket while the proxy still writes the
rest of its batch. Sending it when the worker is idle took 17 us off the p50 of `peak`, and waiting 1 ms
another 10 to 20 us (`proxy-event-loop.md`). We did not separate the two causes.

### The benchmark's own status calls

They read every node's counters before the measurement, with two TLS handshakes for each node, and began
only 50 ms before it. They now begin 500 ms before. With 200 proxies on one machine they still last into
the measurement.

### Spinning and sleeping

A sleeping worker used 0.5 to 0.6 cores at 20,000/s, about 28 us a command, with a median send lag of
25 to 60 us. A spinning one kept 50,000/s with a lag of 4 us. So workers spin where there are 8
cores, and a sleeping worker gets 15,000/s.

### Pinning

`--pin-workers` is off by default. The scheduler can move an unpinned worker off a core that another
program has taken, and a pinned one must wait: the only pinned run, on a busy machine, fell 95 ms
behind. The option was later replaced by the reservations that nodes use (`core-reservation.md`).

## Forking with a thread running

Under ThreadSanitizer, workers sometimes never read the reply to their first command. The proxy was
suspected first, but `ss` showed the 7 bytes unread on the worker's side. It happened only with
`--check stream`, whose thread was already running when the workers were forked, and was never seen in a
release build. The sanitizer's wrapper of `epoll_pwait2` loses edge-triggered events in such a
child, which [assumptions-review.md](assumptions-review.md) later confirmed. The checking thread now starts after each fork and ends with its
phase, which also keeps the check of a preload out of the measurement.

## A wrong guess about deep pipelines

`deep-pipelines` first used the payment mix, and reached 69,000/s of 100,000/s over 32 connections.
A batch never holds a connection's read followed by its write, so with 20% reads a connection commits
about 6 commands for each round trip, however deep its pipeline. The profile now sends only writes.
`mixed-pipelines` shows the limit: the middle command of a burst of 1,000 waits about 80 round trips, 8.8
ms. Lifting it needs a protocol in which a batch cannot execute twice, so it stays.

## What the other profiles found

- `retries` had a p50 of 102 ms. A checkpoint moved the newest IDs to disk, and retries of IDs that were
  1 s old were read back one at a time. With the last sealed tables kept in memory and disk lookups
  deferred, it is 260 us.
- `hot-proxy` and `idle-connections` are in `proxy-event-loop.md`.
- `log-read` only checked the framing of each page. It now parses every entry's command too.
