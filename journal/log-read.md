# Serving LOG.READ

The target is 1 million entries/s to one consumer, at no cost to writers.

A read orders a `LOG.TAIL`, and then a background thread fetches a page from a replica and encodes it
as RESP. The proxy's thread only moves the finished string to the socket. If the replica has not yet
committed the tail, the thread returns, and a timer continues from the entries already encoded, so no
thread on either side waits for a commit.

## Throughput

One consumer without pipelining, pages of 10,000 entries of 275 bytes in RESP, a client that only
counts bytes, and a load average near 30 on 32 cores:

| Design | Entries/s | Time to the first byte of a page |
|---|---|---|
| One fetch for each request | 630,000 to 663,000 (337,000 to 430,000 under `perf`) | 12 ms |
| Prefetch of the next 3 pages on 4 threads | 1,540,000 to 2,086,000 | 1.5 to 3.2 ms |

Encoding off the proxy's thread was expected to be enough. It was not: decompression, TLS, encoding
and the client's read ran in series. Under `perf` the encoding thread took about 1 us an entry and the
replica about 0.5 us, with no function above 15% of the encoding thread, so overlap was cheaper than
tuning. Only a full range at or before a committed tail is prefetched, because it never changes, and
only after two consecutive requests. At most 12 pages are kept, for one request timeout.

## Blocked readers

Options were a long poll on a replica (a thread on each side), a periodic `LOG.TAIL` (a log entry and
a flush for each poll), and the commit position that replicas already put in their replies. The last
costs nothing, so it was chosen. An idle proxy probed only every 250 ms, so it now uses the busy
interval of 10 ms while a reader is blocked. That is the wake-up latency for a write through another
proxy; a replica that pushed its commit position would remove it.

Readers of the same range share one fetch, and at most 8 are woken or answered in an iteration. With
9,999 readers blocked on one position of one proxy, the write that woke them took 0.8 ms, and one
Python client had read all replies after 201 ms (`benchmarks/proxy/measure_connections.py`).

## Large logs

A page ended at each segment's end. That shifted the consumer's next request off the prefetched ranges, and the unused pages
could fill the 12 slots for 5 s. Single runs of `benchmarks/history/measure_log.py` on reference segments, at load averages of 30 to 65:

| Change | Entries/s |
|---|---|
| None | 361,000 |
| Pages continue across segments | 537,000; 530,000 to 970,000 in later runs |
| The proxy keeps page buffers in its heap | No clear change, but 38% less proxy CPU time |
| 6 pages ahead on 6 threads, and log reads of up to 3 MiB | 820,000 to 1,100,000, against 760,000 to 860,000 |
| All, on 48.7 million entries, at a load average of 40 | 1,410,000 |
