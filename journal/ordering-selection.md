# Choosing between deadline and leader ordering

## Problem

The first `auto` ran a 30 ms trial of the other mode every 430 ms. On separate machines it stayed with
deadlines at a fast share of 2 to 12% and a p50 of 51 to 85 ms. By our reading of the code, a trial that
is shorter than the commit latency collects no reports, and a trial without reports changed nothing. On
one machine, 7% of all commands ran in the worse mode.

## Options

| Option | Verdict |
|---|---|
| Predict each mode's latency from the hold and the wait for syncs | Not built. It misses what a mode does to the load: syncs are two thirds of the leader's packets. |
| Fast share alone | It can tell when to leave deadlines, but not whether they win at 99%. Kept as a shortcut: three windows under 25%. |
| Rare trials whose length follows the latency | Chosen. |

Every batch carries one sample, the latency of its proxy's newest commit. That replaced a report every
10 ms, which cost up to 4,000 probes and replies a second with 40 proxies. A trial skips the transition,
and is compared with the windows before and after it. Advantages are summed with a drift (CUSUM), so one
disturbed trial decides nothing, while a gain of 5% decides after about seven. A failed trial doubles the
interval, up to 8 s; one that is 28% worse ends at once and quadruples it.

A new leader takes over its predecessor's mode and spacing, and waits a second before it tries
deadlines. Without that wait, the p50 after a power loss stayed near 30 ms from 100 to 250 ms after the
gap; with it, it was 8 to 14 ms by then (one run against two).

## Wrong guess: trials find forwarding

They kept deadlines at `peak` (348 us), where forwarding gives 223 us. Our explanation is that a sample
begins when its batch leaves, while much of forwarding's gain is time that the proxy has for its clients.
So above 20,000 datagrams/s forwarding is used without trials.

## Results

p50 with `memory` durability in single runs of 3 s, except the last row.

| Load | `deadline` | `leader` | `auto` |
|---|---|---|---|
| `light` | 85 us | 83 us | 87 us (deadlines) |
| `peak` | 307 us | the same policy as `auto` | 219 to 223 us (forwarding) |
| `zones` | 680 us | 647 us | 664 us (deadlines) |
| `lossy` | 533 us | the same policy as `auto` | 512 to 533 us |
| `late` | 582 us | the same policy as `auto` | 315 to 324 us |
| Separate machines, `disk` | 11.9 ms | 8.8 ms | 8.3, 8.3, 9.3 ms |

We expected deadlines to win between zones. They do not: with replicas placed 2, 2 and 1, leader ordering
also crosses zones only twice, so the fast path saves one hop inside a zone. `auto` was not compared with
the forced modes under `disk` durability on one machine, nor in the other profiles.

## The margin and late batches

`late-batches` moved 5% of the deadlines 200 us earlier. The margin rose to absorb that, and only 1.6% were
late. The injection now sets the deadline 200 us before the send, which makes 5.1% late. A batch that is
later than the largest margin no longer raises the margin, since no margin would have saved it.
That injection is `protocol.injected_late_percent`. `protocol.fixed_hold_us` replaces the estimated delay and the margin with
a constant, for experiments; no comparison with the adaptive hold is recorded here.

Each such batch also made every follower ask for prompt syncs, although the leader's restamp was about to
arrive. A follower now waits one round trip for it. That change alone took the p50 from 414 to 307 us, which
is that of `peak` with deadlines, and the fast share from 94 to 99%. The p99 stayed at 4 ms; the slow
commits come in episodes in which the leader's results are late, and we did not find their cause.
