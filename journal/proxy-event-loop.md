# How a proxy's thread divides its time

One thread reads commands, submits batches, receives votes and writes replies. A TCP request and
reply cost about 14 us of CPU, so clients are the largest term, and a burst of them must not keep
votes waiting.

## System calls

Sockets are registered once, edge-triggered, for both directions, so there is no `epoll_ctl` per
request. Edge-triggered code normally reads until `EAGAIN`, which is a second read. Instead a short
read counts as "empty", except after `EPOLLRDHUP`, because an end of input that arrives with the last
data raises no further event. TLS 1.3 reads the socket the same way (`client-tls.md`).

Counted over 115,305 commands at 19,000/s on 1,250 connections: 115,253 reads and 115,222 writes.
With TLS, 116,590 and 115,171 for 114,889 commands. In a profile of the plaintext run, 84% of the
thread's samples were in the kernel, and no function of the proxy was above 1%.

## Roofline

The busiest of 8 proxies at `peak` serves 50,000 commands/s. Its thread, from a profile with 4,100
batches a second:

| Work | Share of the time | Per command |
|---|---|---|
| `send` of the reply | 45% | 9.0 us |
| `recv` | 6% | 1.2 us |
| `epoll_wait`, idle polling included | 6% | 1.2 us |
| Five UDP sends for each batch | 12% | 2.4 us (29 us a batch) |
| UDP receives | 3% | 0.6 us |
| User space, idle polling included; no function above 1.3% | 24% | 4.7 us |

There is one read and one write for each command, which is the minimum without pipelining. On loopback
the `send` also runs the client's receive path. Its profile is flat, and the two sockets were last
written by other cores. A cache line takes about 230 ns between almost any two vCPUs here; a few pairs
take 50 ns, but which ones changes from second to second, so placement cannot use them.

## epoll against io_uring

`tcp_syscall_benchmark` has 2 polling server threads and 2 client threads, with 3,300 connections and
30,000 requests/s each, and replies in batches. Its io_uring side has multishot receive, provided buffers,
registered files, deferred task work, and one submission for a batch of sends. The server's CPU time for a
message, in three alternating runs on a machine with other work:

| Variant | Receive | Send |
|---|---|---|
| epoll on both sides | 3.0 to 3.5 us | 10.3 to 12.0 us |
| io_uring in the server | 2.9 to 3.3 us | 11.0 to 12.1 us |
| io_uring in the client | 2.9 to 3.3 us | 9.9 to 11.8 us |
| io_uring on both sides | 3.2 to 3.6 us | 11.4 to 13.0 us |
| Reno instead of BBR | 3.2 to 3.3 us | 10.8 to 11.2 us |
| The client leaves acknowledgements to the kernel | 3.3 to 3.7 us | 11.3 to 12.8 us |
| The server acknowledges each request before its reply (a temporary change) | 2.8 to 3.4 us | 9.8 to 11.5 us |
| 100 connections | 2.7 to 3.0 us | 8.4 to 8.9 us |

None of the variants moves the cost, since entering the kernel is 0.3 us of it. The proxy keeps epoll,
and io_uring was not built into it.

## The order of work

Runs on this host differ by 50 us or more, which hides most changes. So a temporary build chose its variant
from the monotonic clock, every 50 ms and in all processes alike, and we took the median of the timeline's
p50 for each variant. `peak`, memory durability, leader ordering, one run for each column:

| Variant | 8 proxies | 10 proxies | 8 proxies, second run |
|---|---|---|---|
| Write replies, read, submit | 341 us | 317 us | |
| Read, submit, write replies (chosen) | 300 us | 310 us | |
| The same, and a batch that is due interrupts a short pass over the replies | 305 us | 313 us | |
| The chosen order, with a prefetch of the connection's state at its event | 299 us | 308 us | |
| That, and the generator acknowledges replies when it is idle | 282 us | 297 us | 307 us |
| The last, without the prefetch | | | 296 us |
| With the prefetch, and acknowledgements 1 ms after the reply (chosen, without the prefetch) | | | 286 us |
| Idle acknowledgements, with 0.7 and 0.5 times the batch spacing | | | 303 and 318 us |

The first order was meant to let the batch take everything that had arrived. It did the opposite: events
are collected before the pass over the replies, which takes about 90 us, so commands that arrived during it
missed the batch and waited for the next one.

Ten proxies have the median of eight and a shorter tail (p90 430 against 533 us): the spacing grows as the
queueing shrinks. With twelve, more threads poll than there are cores to reserve, and `idle-connections`
had a p50 of 713 us instead of 266 us.

## Votes behind clients

`hot-proxy` offers one proxy 210,000 commands/s. The cluster committed 168,000 and 251,000 of 300,000/s in
two runs, at a p50 of 1.4 and 0.6 s. In the second, that proxy's commits took 38 ms although the replicas
had time to spare. epoll returns ready descriptors in order, 128 at a time, and the UDP socket waited behind
thousands of clients. The loop now reads it whenever the array of events is full. Commits then took 1.1 ms,
and the full rate commits at a p50 of 157 ms: commands wait in the sockets until enough of them share each
read and write.

## The time slice: a wrong guess

The first version served writes for at most 50 us, then reads for 50 us, then submitted a batch, so
that nothing would wait long. At 30,000/s on one proxy, clients saw a p50 of 28 ms while the proxy's
own histograms showed a mean of 0.8 ms from parsing to commit. The counters explained it: an
iteration took about 160 us and wrote 3.5 replies, while 4.9 commands came in. Short slices make many
small batches, each of which costs five datagrams, so the replies got a third of the thread and
their queue grew until replies to one connection coalesced.

One proxy, 5 replicas on tmpfs, 2,000 connections, 3 s, two runs each. Builds kept 18 to 67 threads
runnable on the 32 cores, so only the trend counts. p50 / p99 in ms:

| Slice | 19,000/s | 37,000/s |
|---|---|---|
| 50 us | 4.5 / 67, 3.4 / 62 | 40 / 87, 39 / 104 |
| 150 us | 3.2 / 29, 2.9 / 11 | 25 / 98, 6.5 / 32 |
| 400 us | 7.4 / 34, 3.4 / 29 | 4.0 / 22, 1.1 / 5.0 |
| 2,000 us | 2.1 / 9.3, 2.0 / 8.8 | 3.0 / 24, 0.6 / 3.5 |

Chosen: one pass over each queue, capped at 1 ms. The cap rarely applies, and batches grow by
themselves with the load. A bulk transfer moves 64 KiB and rejoins the queue for the next iteration,
so it cannot fill the slice.

The histograms miss the time in the socket buffers and in the write queue, which is why they did not
show this. Compare them with the client's latency.

## Memory

An idle connection owns no buffer: whole commands are parsed in the shared read buffer, and requests
and output chunks come from free lists. `benchmarks/proxy/measure_connections.py` with 10,000
connections: 791 bytes of resident memory each in plaintext, and 18,773 with TLS while OpenSSL kept the
connection. With the record layer, and 2,000 connections, it is 1,622.
