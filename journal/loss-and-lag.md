# Loss, resends and lagging followers

## Resends

A proxy resent a batch once the leader had answered a later one. With deadlines and restamps, a later
batch is often answered first: on separate machines that made 4,000 to 4,700 needless resends a second.
Each reply now names the first sequence that the leader holds unanswered, and resends there are under 10 a
second.

Two more changes came from reading the counters of a collapse, with batches of 256 KiB and a full socket
buffer at the leader. They were not measured by themselves.

- A resent batch had a new timestamp, and so a new content hash: its 200 fragments could not fill the holes
  of the first copy. Copies are now identical.
- Forty proxies could have 40 MiB in flight towards a buffer of 16 MiB. A loss now halves a proxy's window.

## Large batches under heavy loss

A run of random faults at 300,000/s failed after 21 minutes: with 20% loss on every link, about 50 commands a second
committed, and some proxies answered no `LOG.TAIL` in 30 s. The replicas were healthy and equal. A backlog makes batches of
256 KiB, whose results fill some 20 datagrams. A reply carries timestamps, so each copy had another content hash and had to
arrive whole, a chance of about 1%. Each attempt also needed the whole batch again. The simulator loses whole messages, so it could not show this.

- A result over 1 KiB now leaves in a reply without the changing fields.
- After a loss, a batch takes a quarter of the congestion window, 32 KiB at the least, so several recover at once.
- The admission limit served the connection that had become ready last, so busy connections with old commands starved a new
  one. They now go to the other end of the queue.

The first two, measured only together, took the rate from under 5,000/s to about 120,000/s, and `LOG.TAIL` took 36 to 202 ms.
With the third it took 112 to 306 ms in a longer run with one replica down. The new test with 50% loss takes 0.6 s, and had
not ended after 50 s on the earlier build.

## Gaps at a follower

The first fetcher dropped every sync after a gap, asked for payloads one round at a time, and lost a
whole answer of keys with any of its 50 datagrams. With a round trip of over 200 ms through its own full socket,
one follower synced 2,300 entries/s of 40,000. Now detached ranges are kept, an answer is a series of
one-datagram syncs, and each missing payload has its own timer in a sliding window.

| Tried | Result |
|---|---|
| A grace period before a fetch that grows with the queueing delay, up to 2 ms | Followers waited for payloads 4 to 35% of the time, against 4 to 17% with a fixed 60 us, and fetched no less. Removed. |
| Exponential backoff for each payload | At 20% loss in the simulator, a follower fell over 150 ms behind. The backoff is now cancelled while other answers arrive. |
| With forwarding, send the payloads with the answer to a gap, and skip the grace period | `late` 397 to 373 us, `lossy` 533 to 512 us: within the noise. Kept, since it saves a round trip. |
| With forwarding, one more prompt follower while there are gaps | `late` 332 to 256 us, and 315 us with all four (one run each). Kept. Later runs gave 315 and 324 us. `lossy` did not change. |

`lossy` has a p99 of 1.5 to 1.6 ms, within its target of 3 ms, and `zone-down` had 1.9 ms in one run. Most
of the gain from the earlier 11 to 19 ms is not from this work: forwarding and the changes to core reservation
had already given 2.2 ms. After `failover` the p50 was back within 1.2 times in 95, 95 and 412 ms.

`late` misses its target: 315 us is 1.44 times the 219 us of `peak`, against 1.2. The leader's CPU is the
same. A tenth of the commands meet a spike on their own two hops, which moves the median by little. The rest
is head-of-line blocking: a follower gets about 35,000 datagrams/s, a twentieth of them leave a gap, and a
repair takes about 100 us. By that estimate each follower is blocked a fifth of the time. Repeating each
sync in the next datagram would close most gaps at twice the bytes; that is untried.

## Catching up over a long, lossy path

A run of random faults failed because the majority needed a replica that was 449,000 entries behind, with a round trip of 40 ms
and 20% loss. It fetched 5,000 entries a second. Three limits were sized for a short path:

- At most 1,024 payloads were missing at once, and a lost one waited until a whole window of later ones had arrived.
- A round of key requests reached only 4,096 keys past the first gap, so the unluckiest datagram of each range set the pace.
- The window shrinks with the queueing delay, and a path that has just become longer looks like a queue.

| Option | Verdict |
|---|---|
| Copy the log over TCP | With 20% loss, TCP's congestion control delivers far less. Injected loss spares TCP, so it would only have passed the test. Not built. |
| A larger fixed window | On a short path it only lengthens the holder's queue, which delays its votes. Not built. |
| One burst in flight for each 4 ms of the round trip | Chosen, with the queueing delay ignored while no majority can commit without this replica. |

A payload now also counts as lost a quarter of a timeout after a later one has arrived. On real processes, with that path and two
replicas dead, a restarted follower went from 6,500 to 85,000 entries a second (one run each, beside other work). In the simulated
scenario, which loses whole messages, 30,000 entries take 1.5 s, and 3.0 s with all the changes but one burst in flight.

The cost: a holder whose link is the limit gets up to 12 MiB in its queue. That happens only while commits wait for a lagging replica.

Two mistakes followed. With answers out of order, the prompt repeat fetched 3.8 times the gap in the scenario of
[two lagging followers](overload.md#two-lagging-followers), so it is postponed while overtaken answers keep arriving. And a review
found an older fault that the longer lookahead exposed: stored ranges of keys can overlap, the fetcher looked only in the last one
for the answer to its probe, and so it probed forever. A round now ends when a sync covers its last key.

We had blamed the overload fixes for a worse p99 of `lossy`. Four pairs on a quieter host gave 1.5 to 2.1 ms with those fixes and
without these changes, which is what the build before them had. So that regression may have been the host's. With these changes, 14 runs had 1.4 to 18 ms,
and 8 met the target of 3 ms. Four were paired with the runs above, and were worse in three pairs, so they gained nothing there and a cost is not
excluded. In the one slow run whose timeline we read, a pause of 7 ms took 40 ms to drain, probably because its large batches lost fragments.

## A follower that is seconds behind

Followers were paused for 3 s at 300,000/s on separate machines. A machine there sends about 40,000
datagrams/s beside its normal load, and the commands alone fill 43,000.

| Design | One follower | Two followers | Gap if the leader is killed while two lag |
|---|---|---|---|
| Keep new batches for 2 s, fetch the rest | Never caught up (on a slow host) | | |
| After 1 s of lag, proxies skip it, and it fetches everything from other followers | 7 s | Never; the cluster's p50 doubled | 6.9 s |
| Keep up to `log_memory_bytes` of new batches, and fetch only the gap | 5 s | 4 s | 2.5 s |

The second design looked best on paper, because the follower receives each byte once. But it moves the load
from forty proxies' idle links to those of the two followers that every commit needs. In its last column
the proxies also resent their oldest batch, of up to 256 KiB, every 40 ms. That interval now grows with the
size, and the fetch window shrinks with the holder's queueing delay; both are part of the third row.

Proxies still skip a follower whose backlog is full, as during a long state transfer. That exposed a bug in
the simulator: without batches the replica thought itself idle, ticked every 50 ms, and adopted each
checkpoint after a small log had moved on.

With one lagging follower a failover took 63 ms, as without it: it is the last choice of candidate, and the
three others form a majority. With two, one must catch up, since acknowledgements cover a prefix. Throttling
commands would bound that lag, but then a zone that returns after an outage would stop the cluster. We only
lower the batch rate. A part of that wait was later found to be [duplicate fetches](overload.md#two-lagging-followers).
