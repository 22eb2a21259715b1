# Where the median command waits, and what an injected delay hides

## Problem

`customer` took 820 us more than its round trip. The only breakdown was the medians of one proxy's histograms. They
covered the warm-up, left out both client sockets, and did not add up to anything.

## Options

| Option | Verdict |
|---|---|
| The median of each stage | Medians of skewed stages add up to less than the median. Not built. |
| The mean of each stage | It adds up, but to the mean, which one stall dominates. Not built. |
| Stage sums in the proxy, by bucket of the proxy's own latency | It ranks commands without their socket waits, which turned out to be a quarter of the time. Not built. |
| Timestamps in RESP replies | It changes the measured traffic. Not built. |
| Both sides sample by a hash of the request ID, and are joined afterwards | Chosen. |

The stages are means over the joined writes between p45 and p55. While tracing, a proxy decodes and hashes each committed
command: about 0.1 us of its 33.

The first result, for the protocol of release 0.1.0 on `customer` with `memory`, in us, in three runs on a slow host:

| p50 | Send lag | To the proxy | Proxy's queue | Commit | To the client |
|---|---|---|---|---|---|
| 1,524 to 1,688 | 11 to 14 | 205 to 238 | 338 to 373 | 822 to 945 | 112 to 118 |

We took "commit" for the replicas' time, but about 120 us of it was the reply waiting for the proxy's turn on its core. So that
stage is now split at the reply's cluster timestamp, which needed no new field.

## The injected delay

The receiver holds a datagram until its arrival plus the delay. We looked for errors in both directions.

| Effect | Direction | What we did |
|---|---|---|
| Reading and decrypting, 2 to 3 us, happened during the delay | Too easy | Only the wait before the read counts toward the delay. |
| The wait for an I/O thread would also have happened during it | Too easy | There the delay begins after decryption. |
| An allocation for each datagram | Too hard | Buffers are reused. |
| Late timers | Too hard | Measured: `network_injected_lateness_seconds` has a median of 1 to 4 us on a polling loop that is not saturated. Its 50 to 120 us on saturated loops is a wait that a real arrival would have too. |
| A sleeping receiver wakes twice, at the arrival and at the delivery | Too hard | Left. Under these loads every node polls. Avoiding it takes a queueing discipline on the loopback device, which needs root and affects the whole host. |

## Profiles

- `batch-rate` drives the real `Submitter` and ignores its spacing, so the offered rate is the rate of batches. Its replies are checked.
- `dedicated` gives three proxies loopback addresses of their own. They then reserve cores by the ordinary rule, with no setting.
  With their generators that takes six cores from the other 37 proxies, which saturate and form large batches: the leader saw
  27,000 to 38,000 batches/s, against 140,000 to 230,000 in `customer`. So it understates the leader's load on separate hosts, which
  `batch-rate` covers.
- The quorum floor uses TCP, so that it needs no resends of its own, and two writes in flight on blocks that were written before.
