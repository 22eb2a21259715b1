# The speed targets that are missed, and why

## Commit 76cc90c against 0.1.0

Three alternating rounds on one quiet 32-vCPU machine, in unchecked runs of 2 to 6 s. Latencies are in us. The machine became faster
during the series, which shows most in 0.1.0's figures. [loaded-tails.md](loaded-tails.md) has each change by itself.

| Profile | Figure | Target | 5e8094c | 76cc90c | Met |
|---|---|---|---|---|---|
| `customer`, `memory` | p50 | 800 | 1,360; 1,327; 1,262 | 844; 876; 876 | No |
| | p99 | 2,000 | 2,589; 2,261; 2,048 | 1,491; 1,491; 1,589 | Yes |
| `customer`, `disk` | p50 | 1,100 | 2,130; 2,048; 1,851 | 1,458; 1,556; 1,786 | No |
| | p99 | 3,000 | 4,522; 3,572; 3,113 | 2,720; 2,785; 4,522 | Twice |
| `peak`, `memory` | p50 | 200 | 332; 211; 195 | 227; 199; 227 | Once |
| | p99 | 1,000 | 893; 549; 504 | 1,163; 549; 582 | Twice |
| `peak`, `disk` | p50 | 550 | 1,262; 991; 893 | 909; 991; 942 | No |
| | p99 | 2,000 | 3,965; 2,326; 2,015 | 1,982; 3,637; 1,819 | Twice |
| `proxies`, `memory` | p50 | 500 | 926; 446; 446 | 455; 414; 455 | Yes |
| | p99 | | 1,917; 893; 909 | 1,130; 975; 1,065 | |
| `light`, `memory` | p50 | 60 | 77; 67; 67 | 77; 71; 77 | No |
| `lossy`, `memory` | p99 | 3,000 | 1,655; 1,589; 1,229 | 1,819; 975; 1,130 | Yes |
| `late-batches`, `memory` | p50 | 1.2 times `peak` | 348; 332; 260 | **446; 414; 397** | No |
| `throughput`, `disk` | 1,000/s | 1,000 | 797; 693; 732 | 748; 744; 696 | No |
| `customer`, `memory`, spikes | p50 | 1.2 times | 1,327; 1,360; 1,294 | 909; 991; 991 | Yes |
| `customer`, `memory`, loss | p50 | | 1,524; 1,589; 1,524 | 1,163; 1,294; 1,229 | |
| | p99 | 3,000 | 3,506; 3,572; 3,375 | **4,096; 4,522; 4,522** | No |
| `customer`, `memory`, leader killed | Gap, ms | 50 | 38; 35; 34 | **49; 39; 49** | Yes |
| | p99, ms | | 17; 13; 13 | **26; 26; 32** | |
| `dedicated`, `memory` | p50 | 550 | | 582; 565; 614 | No |
| `dedicated`, `disk` | p50 | 950 | | 1,556; 1,491; 1,425 | No |
| `shared-connections` | p50 over `zones` | 1.15 | | 1.00; 1.03; 1.02 | Yes |
| `batch-rate` | p50 | 77 + 50 | | 291; 182; 307 | The rate only |
| `zone-return`, `disk`, 40 s | Gap, ms | 100 | | 34; 35; 39 | Yes |

Bold figures are over 10% worse than 0.1.0 in every round. `light`, and the p99 of `proxies` and of `peak` with `memory`, are that in some rounds.

An earlier series of the same commits began on a contended host. `customer` with `disk` for 60 s had a p50 of 348, 34 and 2.1 ms under
0.1.0, and of 5.0, 2.1 and 1.8 ms under 76cc90c with every reply checked. The contention fell throughout, which favors the later run of each
pair. In its quiet round, `peak` with `memory` had a p50 and p99 of 307 and 860 against 252 and 1,851.

On another machine, 66009f3 alternated three times with the baseline, fb5a1df. The baseline did not sustain `customer` in any run, and
66009f3 had a p50 of 958 to 1,024 with `memory` and 1,720 to 1,950 with `disk`. The p50 of `peak` was 12 to 32 ms against 299 to 356 us with
`memory`, and 20 to 30 ms against 975 to 1,040 us with `disk`.

**What remains.** `customer` with `memory` takes 520 us with four proxies at a tenth of the load, against a limit of 470. At full load the
40 proxies' turns on ten cores add 270 us, and the responders' loops 80. With `disk`, replication takes 550 to 800 us longer instead of 390:
one device takes 680 MB/s and 30,000 requests a second, so a flush takes 470 us, and a commit needs the slowest of three.

## Commit f11c380 against 0.1.0

Commits 5e8094c and f11c380 alternated three times on one 32-vCPU machine, in unchecked runs of 5 s after 3 s of warm-up. Each
cell has the second and third rounds, then the first in brackets. In the first, the host was contended: the vCPUs waited for 2.0%
of their time under 0.1.0 and 0.7% under 0.2.0, against under 0.05% later. That round therefore favors 0.2.0.

| Profile | Figure | Target | 0.1.0 | 0.2.0 | Met |
|---|---|---|---|---|---|
| `customer`, `disk` | p50, us | 1,100 | 2,458, 2,130 [4,391] | 2,326, 1,851 [3,572] | No |
| | p99, ms | 3 | 5.0, 4.3 [95] | 6.4, 5.2 [28] | No |
| `customer`, `memory` | p50, us | 800 | 1,393, 1,360 [2,081, invalid] | 1,130, 991 [1,655] | No |
| | p99, ms | 2 | 5.4, 2.3 [562] | 3.9, 3.6 [19] | No |
| `peak`, `disk` | p50, us | 550 | 975, 1,327 [3,244] | 1,098, 1,098 [1,229] | No |
| | p99, ms | 2 | 2.7, 4.4 [12] | 10.1, 6.0 [23] | No |
| `peak`, `memory` | p50, us | 200 | 307, 266 [406] | 260, 227 [324] | No |
| | p99, ms | 1 | 0.63, 0.60 [3.9] | 0.93, 0.70 [1.3] | On a quiet host |
| `light`, `memory` | p50, us | 60 | 73, 81 [108] | 83, 77 [91] | No |
| `lossy`, `memory` | p99, ms | 3 | 1.6, 2.6 [4.0] | 1.8, 1.5 [2.7] | Yes |
| `throughput`, `disk` | 1,000 writes/s | 1,000 | 680, 614 [564] | 567, 668 [634] | No |
| | p99, ms | 10 | 47, 52 [57] | 48, 38 [41] | No |
| `failover`, `disk` | Gap, ms | 50 | 38, 36 [41] | 26, 28 [37] | Yes |
| `dedicated`, `disk` | p50, us | 950 | | 1,622, 1,327 [1,491] | No |
| `dedicated`, `memory` | p50, us | 550 | | 614, 631 [664] | No |

In the quiet rounds, the median of `customer` fell by 19 to 27% with `memory`. With `disk` it fell by 5 to 13%, which is within the
spread between rounds. **The tails regressed.** The p90 of `customer` rose from 1.8 to 2.0 ms to 2.3 to 2.7 ms with `memory`, and from
2.9 to 3.4 ms to 3.4 to 4.0 ms with `disk`. The p99 of `peak` with `disk` was worse in all three rounds. The causes were not investigated.

A second machine ran only f11c380. Brackets again mark contended runs, with a wait of 1.2 to 1.8%. Targets that refer to `peak` use the
first machine's quiet runs, so those verdicts are approximate.

| Profile | Target | 0.2.0 | Met |
|---|---|---|---|
| `customer`, `disk`, 30 s, checked | p50 1,100 us, p99 3 ms | 2,130, 1,753 [8,323, invalid] us; 6.2, 4.4 [562] ms; no violation | No |
| `light`, `disk` | A flush + 100 us, about 400 us | 438 [504] us | No |
| `zones`, `memory` | `peak` + 420 us from every zone: 647 to 680 us | 680 to 762 [778 to 909] us | No |
| `shared-connections`, `memory` | 1.15 times `zones` | 1.00 [0.96] times | Yes |
| `batch-rate`, `memory` | 300,000/s on 6 cores | 299,000 [300,000]/s on 5.4 cores | Yes; the p50 at 10,000/s was not measured |
| `customer --fault spikes`, `memory` | 1.2 times the p50 without the fault | 1,163 [1,720] us, against 991 to 1,130 on the first machine | On a quiet host |
| `customer --fault loss`, `memory` | That of `lossy`: p99 3 ms | 5.7 [7.9] ms | No |
| `customer --fault kill-leader`, `memory` | Gap 50 ms | 46, 38 [33, invalid] ms | Yes |
| `zone-down`, `disk` | 1.05 times `peak`: 1,153 us | 1,008 [1,024] us | Yes |
| `zone-return`, `memory` | Gap 100 ms | 31, 29 ms, with three view changes each | Yes; the p99 during catch-up was not isolated |

Not measured: p99.9, the recovery time and client errors after a failover, a paused or partitioned leader, `proxies`, `late`, `overload`, the
forced ordering modes, and the durability modes absent above. [The independent check](independent-check.md#the-check-before-release-020)
has separate machines.

## Release 0.1.0 against its own targets

`past-measurements.md` has the figures. This section puts each miss beside its bound on the 32-vCPU machine, where five replicas, the
proxies and the generator share the cores and one disk. Hosts differ by up to a factor of two, which is more than most single changes gained.

| Target | Measured | Bound, and what is left | Trials |
|---|---|---|---|
| `peak`, `memory`: 250 us, p99 1 ms | 348 to 389 us checked; 186 to 397 us in short runs | Met only in short runs on the fastest hosts. The leader's ordering thread is 80% busy with a flat profile. Gaps in the vCPUs' time alone put the p99 at 0.8 to 3 ms | [forwarding](forwarding.md), [batch spacing](batch-spacing.md), [cores](core-reservation.md) |
| `peak`, `disk`: 550 us | 1.3 to 2.3 ms over 60 s; 0.9 ms in the best run of 40 s | 600 to 750 us on this disk. With checkpoints and merges suspended it was 631 to 714 us, so the rest is their I/O in the one queue. Files are now recycled and merged less often. Writing still less needs a state store without merges | [disk](disk-roofline.md), [checkpoints](checkpoints.md) |
| `light`, `memory`: 60 us | 71 to 85 us | 62 us: five sends and four receives at the proxy | [forwarding](forwarding.md#the-roofline-of-light) |
| `light`, `disk`: a flush + 100 us | 414 to 430 us | Five concurrent durable writes take 266 to 300 us, so it is missed by 15 to 65 us | [disk](disk-roofline.md#unit-costs) |
| `proxies`: 500 and 900 us | 496 to 746 us; 1.5 to 1.8 ms | Forty proxies take turns on ten cores. With `disk`, the bound of `peak` applies | [pooled cores](core-reservation.md#pooled-cores) |
| `zones`, `memory`: `peak` + 420 us | + 365 to 480 us | Met or missed within the noise. Forwarding does not apply across zones, and fan-out costs about 100 us more | [ordering](ordering-selection.md) |
| `customer`: 900 and 1,300 us | 1.2 to 1.4 ms; 2.2 to 2.9 ms | Forty pooled proxies with fan-out took 647 us without any delay, so a round trip makes 1.05 ms. Proxies on hosts of their own do not share cores | [forwarding](forwarding.md) |
| `throughput`: 2 and 1 million/s | 0.80 to 1.13; 0.56 to 0.65 million/s | One thread executes a write in 0.6 us at best. A million/s with `disk` needs 1.75 GB/s of a 1.4 GB/s device | [execution](execution-cost.md) |
| `late`, `memory`: 1.2 times `peak` | 1.0 to 1.65 times | A delayed sync blocks a follower until the gap is repaired. Sending each sync twice is untried | [loss](loss-and-lag.md#gaps-at-a-follower) |
| `lossy`: p99 3 and 4 ms | 2.0 to 12 ms, met in four of six runs; 3.9 to 22 ms | With `disk`, the p99 of `peak` is already 3.1 to 4.3 ms. In three alternating pairs, `3645a21` had 1.7 to 2.4 and 3.3 to 7.5 ms against 2.7 to 12 and 7.4 to 20 ms, but [later runs](loss-and-lag.md#catching-up-over-a-long-lossy-path) did not confirm a regression | [disk](disk-roofline.md) |
| Fast path, `disk`: 90% and 99% | 76 to 86%; 94 to 95% | A commit takes whichever quorum is complete first. We expect that a majority's sync sometimes beats the fourth flush, but did not count that | [write path](wal-write-path.md) |
| `auto` within 5% | A median of 8% at `peak` with `memory`; -5 to +31% with `disk` | Runs of one mode differ by more. Other profiles were compared only once | [ordering](ordering-selection.md), [baseline](baseline.md) |
| Separate machines: 1.5 round trips + a flush | 2.3 to 2.9 loaded round trips | Jitter rules out the fast path, so a commit takes three hops and a flush, after half a batch spacing that the packet limit forces | [separate machines](separate-machines.md) |

## All profiles on 66803c6, on a slow host

One run of 6 s each. The host had slowed down: 379ec5a took 114 us for `light`, against 71 to 85 us earlier. So these do not replace the manual's table.

| p50 / p99 | `memory` | `disk` |
|---|---|---|
| `peak` | 364 us / 2.6 ms | 2.3 / 15 ms |
| `light` | 101 / 252 us | 598 us / 1.5 ms |
| `proxies` | 532 us / 1.5 ms | 2.1 / 23 ms |
| `zones` | 811 us / 1.9 ms | 2.3 / 6.6 ms |
| `customer` | 1.4 / 3.6 ms | 2.7 / 24 ms |
| `late` | 549 us / 7.4 ms | 2.4 / 44 ms |
| `lossy` | 876 us / 24 ms | 2.9 / 45 ms |
| `zone-down` | 356 us / 2.9 ms | 1.3 / 9.6 ms |
| Gap when the leader is killed, paused, cut off | 30, 18, 47 ms | 36, 38, 23 ms |
| Median normal again after | 354, 937, 463 ms | 399, 154, 155 ms |
| `throughput` | 1.12 million/s | 0.41 million/s |

`LOG.READ` gave 1.07 million entries a second from a log of about a million, and 0.60 million from one of 5.2 million.

To tell the host from the code, 379ec5a and 66803c6 then took turns. With `disk`, the p50 of `peak` went from 2.2, 2.4 and 3.2 ms to 1.7, 2.0 and 2.2 ms, and the
p99 from 31 to 37 ms to 10 to 25 ms. With `memory` the p50 went from 389, 471, 406 and 389 us to 479, 565, 373 and 438 us. That is worse in three pairs of four, so
a cost of about 10% is possible; both builds had a p99 of 7 to 41 ms there.
