# When a spaced batch leaves

## Problem

In `customer` a proxy gets a command every 133 us, and submits 0.3 batches for each. A batch costs the proxy as much as a command,
and the leader more, so some spacing is needed. But a command waited about 100 us for its batch, a tenth of the median.

A timer is the wrong trigger for random arrivals. With batches of k commands at the rate r, a command waits k/2r on average for a timer,
but (k-1)/2r for the k-th command, which itself waits for nothing. The difference is 67 us here, at the same number of batches.

## The rule

A threshold k needs the arrival rate, and an estimate of that would let a burst flood the leader. So the proxy keeps a due time,
which each batch advances by one spacing, even if it left early. Each ready connection after the first lets the batch leave one
spacing before the due time. An early batch therefore raises the count that the next one needs, and the count settles where the mean
interval is the spacing. A batch is early by at most four steps of at most 500 us.

With many commands in each spacing, the proxy stays four steps ahead, and the rule is a timer again. A proxy that sleeps until the
spacing ends sees no count, and keeps the timer too. The cost: a single command just after a burst waits for up to five spacings
instead of one, and never beyond the limit of 5 ms.

## A model

Four proxies take turns on a core. A read costs 4 us, a reply 14.5, a batch 12 to send and 9 to receive, a switch 2.2, and
replication 620 on average. The advance is limited to seven steps here. Times are in us.

| Spacing | Step, in spacings | Batches for each command | p50 | p99 | p50 with 20% lower costs |
|---|---|---|---|---|---|
| 0 | | 0.54 | 924 | 1,485 | 783 |
| 200 | 0 | 0.43 | 910 | 1,381 | 821 |
| 300 | 0 | 0.35 | 936 | 1,405 | 869 |
| 400 | 0 | 0.29 | 979 | 1,462 | 921 |
| 400 | 0.5 | 0.33 | 908 | 1,435 | 850 |
| 400 | 1 (chosen) | 0.33 | 900 | 1,458 | 840 |
| 400 | 2 | 0.33 | 894 | 1,476 | 833 |
| 300 | 1 | 0.41 | 885 | 1,386 | 807 |

The timer restarted with each batch, so it wasted the time until the next command; the rule therefore sends up to a sixth more batches at
one spacing. At an equal number of batches it gains about 50 us.

## Measurements

The scaled-down setting of [proxy-cpu.md](proxy-cpu.md), with 400 us of injected delay, on a machine with other work. A temporary
build changed the variant every 400 ms. Each cell has the p50 of the two cores, and the first one's p99, in us.

| Variant | 36,000/s on a core | 44,000/s on a core |
|---|---|---|
| Measured spacing, timer | 813, 800; 1,730 | 1,045, 1,078; 2,094 |
| Measured spacing, the rule (chosen) | 785, 780; 1,762 | 1,091, 993; 2,310 |
| The same with steps of two spacings | 855, 903; 1,959 | 896, 918; 1,870 |
| The same with up to seven steps of one spacing | | 928, 948; 1,973 |
| The rule, with replies written before reads | | 1,009, 993; 2,058 |
| The rule, with a spacing of once the queueing delay, not up to three times | 738, 743; 1,651 | 890, 917; 1,818 |
| 400 us, timer | 880, 860; 1,850 | 1,028, 1,014; 2,124 |
| 400 us, the rule | 787, 804; 1,687 | 950, 969; 2,048 |
| 200 us, timer | 772, 750; 1,643 | |
| 200 us, the rule | 719, 731; 1,621 | 1,044, 966; 2,346 |
| That, and a yield after each iteration | 738, 756; 1,665 | |
| No spacing | 714, 734; 1,708 | 888, 878; 1,946 |

The host's noise is about 70 us between variants, as the row with two spacings shows. So we repeated four variants with 30 slots each,
after the flow control had been rewritten. The means of the two cores:

| Spacing, in queueing delays | Timer, 30,000/s | The rule | Timer, 40,000/s | The rule |
|---|---|---|---|---|
| Up to three (chosen) | 837 | 853 | 1,183 | 1,088 |
| Up to two | 861 | 782 | 1,118 | 1,073 |

The mean gain is 51 us, as in the model, and the p99 moved by 180 us at most, in either direction. Four runs with a different binary on
each core showed a wait for the batch that was 50 us shorter, but no lower median: 1,132 us before, and 1,147 after.

Less spacing is better still here, where the leader has a quarter of its real load. At the full load it was unstable on a noisy host, so
the spacing itself is unchanged. Neither that choice nor the rule has been timed with the full `customer` load.
