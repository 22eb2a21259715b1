# The baseline

`fb5a1df807b7`, tagged `baseline`, is the first commit at which the `peak` profile ran from start to
finish with every reply right. Later speed is measured against it.

`baseline` and `96fcedefd296` ran alternately on one 32-vCPU machine, three times each, at 300,000
commands/s. Each used its own load generator; the later one has 8 workers instead of 6 and acknowledges
replies at once. Against a server that does nothing, the later generator had a p50 of 29 to 39 us.

| Durability | Commit | p50 | p99 |
|---|---|---|---|
| `memory`, 8 s, no violation in any run | `baseline` | 46.7, 35.1, 18.6 ms | 149, 199, 93 ms |
| | `96fcede` | 565, 1,098, 631 us | 4.3, 5.8, 3.6 ms |
| `disk`, 6 s, unchecked | `baseline` | 27.0, 39.3 (generator fell behind), 22.8 ms | 100, 136, 133 ms |
| | `96fcede` | 2.3, 2.0, 1.7 ms, all invalid | 0.4 to 2.4 s |

The invalid runs exposed a generator worker on the core of the disk's interrupts
(`core-reservation.md`). `past-measurements.md` has the figures after that fix.

## After forwarding and the work on the disk

`baseline` (10 s) and `3e387b0d09e1` (60 s) alternately, three times each, with every reply checked and no
violation. The host withheld 0.7 to 3.2% of the CPU time in the later commit's runs, and 1.2 to 4.7% in the
baseline's.

| Durability | Commit | p50 | p99 |
|---|---|---|---|
| `memory` | `baseline` | 41 (generator fell behind), 54, 28 ms | 136, 195, 129 ms |
| | `3e387b0` | 446, 479, 315 us | 14 ms, 6.9 s, 1.2 ms |
| `disk` | `baseline` | 41, 60, 141 ms, all invalid | 157, 237, 331 ms |
| | `3e387b0` | 3.8, 2.0, 2.6 ms | over 1% failed, 10, 12 ms |

Two of the six runs of `3e387b0` collapsed, one with 30 view changes, and we did not keep their logs. Seven
runs of 60 s without the check did not. The check runs after the load, so the suspects are the host and the
gigabytes of fresh memory that hold the attempts until then.
All our tuning had used runs of 3 to 8 s without the check, which could show neither this nor that the p99 of
`disk` is three times as high over 60 s.

The streaming checker is itself too slow for `peak`. On an idle machine it had read 21.5 of about 30 million
entries, about 200,000 a second against 240,000 writes, when the log was trimmed past it 91 s into `soak`.
That profile's 10 million preloaded credits also start it far behind. It also ended three attempts at thirty minutes of
random faults at 150,000/s, after 2, 8 and 7 minutes; we had blamed those on the builds that ran beside them.

`auto` and `ordering = "leader"` both forward at `peak` with `memory`, yet `auto` had the higher p50 in all six
pairs, by 3 to 35%, whichever ran first. We guessed that it reserves other cores, since it begins with
deadlines. Two pairs with the placement recorded refuted that: the cores, batch rates and sends were alike, and the p50
was 186 and 207 us against 190 and 190. Nine further pairs on two other hosts gave -9 to +37%, with a median of +8%.
The code is the same once `auto` forwards, and runs of one mode differ by more, so a small real cost is neither shown nor excluded.

## The comparison with `1d5a672`

`baseline` (10 s) and `1d5a672efdf8` (60 s) alternately, three times each, with every reply checked and no violation:

| Durability | Commit | p50 | p99 |
|---|---|---|---|
| `memory` | `baseline` | 36 (invalid), 23, 33 ms | 131, 110, 141 ms |
| | `1d5a672` | 389, 356, 364 us | 3.3 ms, 1.7 ms, 1.8 s with 15 view changes |
| `disk` | `baseline` | 56, 34 (invalid), 39 ms | 161, 145, 191 ms |
| | `1d5a672` | 1.4, 5.3, 1.9 ms | 5.0 ms, 3% failed, 9.0 ms |

Again two of six collapsed, each with its longest gap in the last seconds, and one on a host that withheld little CPU time. So we repeated
six runs on `b92fb47` and sampled `/proc/diskstats`. One collapsed, from about 42 s. The disk's mean write time had risen from 0.25
to 4.8 ms while its rate fell from 600 to 490 MB/s, and the backlog drained at 956 MB/s when it recovered. That points to the
virtual disk and not to the checker's memory, which we had suspected. With `memory`, a stalled disk blocks execution on all five
replicas at once, which would explain leaders resigning in turn; we have no logs of that run.

## The last comparison

`baseline` (fb5a1df807b7, 8 s) and `e4918c4` (60 s) alternately, three times each, with every reply checked. None had a violation, a failed
command or a view change. In five of the six runs of `baseline` the generator fell behind.

| Durability | Commit | p50 | p99 |
|---|---|---|---|
| `memory` | `baseline` | 36, 29, 16 ms | 136, 145, 91 ms |
| | `e4918c4` | 332, 332, 299 us | 4.0, 1.9, 1.0 ms |
| `disk` | `baseline` | 64, 38, 44 ms | 273, 153, 161 ms |
| | `e4918c4` | 1.66, 1.52, 1.49 ms | 8.8 ms, 23 ms, 4.5 s |

The last `disk` run built a backlog again, with its longest gap at 52 s; its disk was not sampled. `past-measurements.md` has six runs of `66803c6`
on another host, with worse tails in `memory` and no backlog. That commit adds the salt of block checksums, a stricter rule for resigning, and removes
the expiry of cached mappings. The two were not timed on one host, so a cost of those changes is not excluded. Neither series reached the 0.9 ms that
[recycling files](checkpoints.md) gave in single unchecked runs of 40 s.

## Where the time went at `96fcede`

- **`disk`.** The device was 98% busy at 24,500 writes and 5,400 cache flushes a second, 547 MB/s
  written and 60 MB/s read, with 33 MB/s of discards from deleted files. A flush then takes 600 to 700 us
  at the median and 5.5 ms at p99, against 340 us at light load. Untried: smaller or paced background
  writes, and recycling checkpoint files instead of deleting them.
- **`memory`.** The proxy sees about 230 us of a client's 400 to 550 us. The rest is spent before it
  reads the command and after it has the result. `batch-spacing.md` has the roofline.
- **Client TLS.** At 100,000/s, p50 was 3.5 ms and p90 45 ms, although the generator kept up. That is
  too slow for the cost of encryption, and close to TCP's 40 ms acknowledgement delay. That guess was
  wrong (`client-tls.md`).
