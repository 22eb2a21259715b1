# One feed for the live consumers of a proxy

## Problem

Only readers of an identical range shared a fetch. Live consumers rarely have the same position, so each entry was fetched,
decrypted and encoded once for each consumer, and the event loop then sent every byte itself.

The roofline is the copy into the sockets. An entry has about 330 bytes in RESP, so 50 consumers at 100,000 writes/s, or 16 at
300,000, take 1.6 GB/s. That measured 0.55 cores, against 0.28 for fetching and encoding the log once.

## Options

| Option | Result |
|---|---|
| A replica pushes entries to the proxy | Not built. It saves half a round trip of a 5 ms round, but needs a second implementation of failover, lagging sources and trimming |
| Delay readers until their ranges coincide | Not built. Readers with different counts, or whose count limits the page, never coincide |
| One sequence of fetches into a cache of encoded blocks | Chosen. The fetch is an ordinary group of `LogReader`, whose readers are dispatched again when it ends |

A read still orders a `LOG.TAIL`, and the cache answers only if it reaches that tail. A reply references blocks of 63 KiB, and a
transfer thread sends it. A slice of less than half a block is copied, so a stalled consumer keeps at most twice the memory that
its connection is charged for. Rounds are 0.5 ms apart for each reader, up to 5 ms, which bounds the event loop's work.

## Measurements

`benchmarks/history/measure_feed.py --connections 4000 --duration 6 --check off`: five replicas, eight proxies, all consumers on one
of the writers' proxies, three alternating runs on an idle 32-core machine.

| Design | Load | Slowest consumer's share | Age p50 / p99, ms | Writers' p50, us |
|---|---|---|---|---|
| No consumers | 100,000/s | | | 479 to 582 |
| A fetch for each | 50 at 100,000/s | 30 to 35% | 395 to 929 / 3,797 to 4,301 | 647 to 680 |
| Shared feed | | 98.0 to 98.6% | 12 to 20 / 191 to 210 | 598 to 664 |
| No consumers | 300,000/s | | | 1,130 to 1,262 |
| A fetch for each | 16 at 300,000/s | 13 to 15% | 1,400 to 1,605 / 5,100 | 1,262 to 1,360 |
| Shared feed | | 13 to 16% | 1,271 to 1,670 / 5,100 | 1,393 to 1,655 |

So the first version gained nothing at the peak. I guessed that encoding on one thread was too slow, but it takes 0.5 us an
entry, and even a single consumer fell behind. The calls were slow: the kernel's BBR paced their responses (catch-up.md). A slow
feed also fed on itself, because consumers that had left it took the six fetch slots. With Reno, and slots that feeds do not
wait for, one run on a busy machine delivered 99.7% to 16 consumers, at an age of 22 / 58 ms. Those two changes were not
measured separately.
