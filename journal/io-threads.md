# I/O threads

## Problem

With 40 proxies and no spacing, a batch is about one command, so the leader receives and answers 300,000 datagrams a second.
It received them on its ordering thread, and had two [sender threads](sender-threads.md). In `batch-rate` the protocol of
release 0.1.0 took 148,000 to 188,000 batches/s. With batch groups it reached the rate, with a median of 1, 380 and 580 ms.

## Roofline

On the 32-vCPU machine a send costs about 5 us with its encryption, and a receive about 2.3 us. On loopback the send includes
the receiver's share of the network stack.

| Leader's work in `batch-rate` | Cores |
|---|---|
| 300,000 batches received | 0.7 |
| Up to 300,000 replies | up to 1.5 |
| Up to 50,000 syncs to two followers, and their acknowledgements | up to 0.7 |
| Measured total, since messages that wait share datagrams | 2.4 to 2.5 |

Six cores hold three such threads beside ordering, execution and background work. So they are 83% busy, and a command
passes them four times. A profile of them is flat: about 70% in the kernel's send and receive paths, and 17% in OpenSSL. Its
parameter lookups are 7%, and avoiding them would take our own AES-GCM, which we did not write.

## Design

| Question | Options | Choice |
|---|---|---|
| Who owns a session | The thread of its socket, with a BPF program that steers by session ID; or nobody | Nobody. A thread caches only keys. The replay window, which needs no cryptography, stays on the ordering thread. With owners, a stalled thread would block its sessions. |
| How the number of threads changes | Replace the steering program; or move sockets between epoll sets | Six sockets under the kernel's own hash. Moving one is two `epoll_ctl` calls, and takes its backlog along. |
| Nonces | A shared counter; or a session for each thread | Sessions. The datagram format is unchanged. |
| Who packs datagrams | The ordering thread, which held messages back while a sender was behind; or the I/O thread | The I/O thread. It drains its whole ring, so a backlog coalesces without a rule. |
| A stalled thread | Take its queued jobs back, as before; or give it no more | No more, after 2 ms. Its queued messages arrive late, which the protocol tolerates. That removed a claim flag from each job. |

Only the chosen options were built.

## Measurements

`memory` durability, p50 in us, runs of 2 to 2.5 s. Rows of one group alternated on one host; hosts differed by 20%.

| Profile | Variant | p50 | Leader's cores |
|---|---|---|---|
| `batch-rate` | Sender threads | 958; 382,000; 579,000 | 2.3 |
| | I/O threads, a fixed one for each peer | 299; 340; 340 | 5.4 |
| | The same at 10,000/s | 81; 95; 99 | 1.1 |
| `batch-rate` | A fixed thread for each peer | 215; 414, with steal time | 5.4 |
| | The shortest queue (chosen) | 182; 219 | 5.4 |
| | The same, with syncs 40 us apart instead of 20 | 203; 315 | 5.4 |
| `peak` | Sender threads | 291; 324; 397 | 4.4 |
| | I/O threads, fixed, on every replica | 283; 291; one run collapsed, with two view changes whose cause we did not find | 5.4 |
| `peak` | Release 0.1.0, at 87,000 batches/s | 274; 291 | 4.4 |
| | Batch groups, and I/O threads on the leader, at 143,000 batches/s | 291; 307 | 5.4 |
| `customer` | Sender threads | 1,196; 1,229 | 4.3 |
| | I/O threads, on the leader only | 1,130 | 5.4 |
| | At most two | 942; 1,130 | 4.4 |

So the rate and the core limit are met. The median is about 100 us above that at 10,000/s, against a target of 50. Part of that is
not queueing: at 10,000/s a batch commits on the fast path in two hops, and a forwarded one takes four.

`peak` gained nothing. Its eight proxies take 160 of its 300 us, and what they no longer wait for their spacing, they spend on more batches.

## Wrong guess: every busy replica should have them

On `customer` each follower crossed the threshold, and its thread took a core from the proxies' pool. The proxies saturated and
slept, waking them made each send dearer, and that started more threads: p50 3,441 to 4,784 us. With one thread for each follower and two for the leader, and a pool that no longer
sleeps, replication was 20 to 125 us faster, but the proxies lost more: 1,130 to 1,458 us against 844 to 1,130. Without any
threads the leader saturates: 1,163 to 1,393 us.

No threshold separates the two cases. A saturated loop coalesces more, so the leader's 2.1 cores of datagram work measure as 0.69
when done inline, and a follower's 0.8 as 0.55 to 0.65. The cause is the shared host, so the rule names it: there only the leader has
threads. A follower on its own host takes them freely, since its cores are otherwise idle. We have not measured that case.

## A proxy's cost

From a profile of six polling proxies at 7,500 commands/s each, on a loaded machine:

| Work | CPU time |
|---|---|
| Writing a reply | 13 us for each command, of which 60% is the client's receive path, on loopback |
| Reading a command | 2.5 us |
| Sending a batch and receiving its answer | about 8 us for each batch |
| A turn on a pooled core, with nothing to do | 2.1 us |

The kernel's part is cache misses spread over a hundred functions. Connected sockets would save the route lookup, about 5% of a
send, and io_uring only the entries into the kernel ([polling.md](polling.md)); we built neither. What did cut the cost was the
protocol: one send and one receive for a batch, instead of five of each.

`customer` therefore needs the whole machine: 8 cores for the generator, 10 for the proxies, 5 for the leader, 4 for the followers'
loops and 4 for their execution and background work. All of these are 70 to 100% busy, and what remains above the round trip is
their queues. In a run with a p50 of 844 us, the proxies' turns took 250 us and the replicas' 190.

## Taking a stalled thread's queue back

Leaving its messages until the thread ran again was a loss against release 0.1.0: they waited for the whole stall, and later
messages overtook them. The ordering thread now sends them when it notices the stall. One `try_lock` for each drained ring
replaces the claim flag of each job; its cost was not measured. A thread that stalls inside a send still keeps its queue.
