# Reserved cores for polling threads

## Problem

With execution on its own thread no thread was saturated by its own work, yet `peak` had a p50 of 2 to
20 ms. The metrics showed every loop backing off from polling 12 to 26 times in a run.

The back-off rule (`polling.md`) made things worse under load. A polling thread loses its core for one
time slice to a background thread, and so it sleeps. Every sender then pays 17 us instead of 5 to wake
it, the load generator and the leader saturate on those wake-ups, and more threads lose their cores.

## Options

`peak`, memory durability, `ordering = "leader"`, 28 cores, with compilers on the other 4. One run of 3
or 4 s each, so only large differences mean anything.

| Placement | Proxies | p50 | p99 | Generator's p99 lag |
|---|---|---|---|---|
| Poll and back off | 8 | 1,819 us | 72 ms | 28 ms |
| Always poll, unpinned | 8 | 533 us | 52 ms | 20 ms |
| Always poll; a script pins each polling thread and moves all others away | 8 | 422 us | 9 ms | 0.19 ms |
| Reservations (chosen) | 8 | 406 us | 14 ms | 0.21 ms |
| Poll and back off | 10 | 4,031 us | 106 ms | 48 ms |
| Reservations | 10 | 2,654 us; 299 to 565 us after syncs were paced | 5 to 56 ms | 0.1 to 21 ms |

The second and third rows ran at 30,000 batches/s, the others at 40,000.

Pinning only in the benchmark would have left users of a local cluster with the first row. Writing core
numbers into the configuration would make two clusters on one host collide. A reservation is a name in
the abstract socket namespace: every process sees it, it needs no file or permission, and `kill -9`
releases it.

## What went wrong

- With exactly as many reservable cores as polling threads, followers' sender threads took the core that
  the leader's execution thread needed (p50 2.4 ms). Senders now start at 45% of a core, not 35%.
- If 20 of 40 proxies reserved cores, the other 20 would share what is left. So proxies reserve only
  when all on the host can.

- Cores were reserved from the last one down, on the guess that interrupts go to the first. The disk's
  only queue interrupts the *last* core. With disk durability the generator's first worker lived there,
  and fell 0.3 to 3.3 s behind in every run. We had tuned with memory durability and on cores 0 to 27,
  so it showed only in the final measurements. The last core is now never reserved, and the generator's
  p99 lag is 0.13 ms.

## What it cannot fix

The hypervisor. On shared hosts the same commit gave a p50 of about 400 us when the host made the vCPUs
wait under 1 s in a run, 0.9 to 1.8 ms at 50 s, and seconds at 400 s. Polling on 25 of 32 vCPUs is
itself a large demand on such a host.

A thread that only reads the clock, on each of 26 cores of an otherwise idle machine, lost 2 to 4% of its
time in gaps over 20 us, and 0 to 0.6% in gaps over 1 ms, the longest 11 ms. A command crosses six
threads, and a queue takes several times a gap's length to drain. That puts the p99 of `peak` between
0.8 and 3 ms on this host whatever the code does.

## Two faults that cost more than any tuning

A thread reserved its core when it first waited. The leader's senders under 40 proxies never waited, so
they stayed among the proxies that they woke, and were preempted by them. And a sender gave up its core
whenever it slept, which it did after any gap of 1 ms, and then backed off for up to 2 s. We found both
from a leader that spent 10% of its time in `futex_wake`. Fixed together, `peak` with leader ordering
went from about 530 to 324 us, and `proxies` from 9.0 to 1.2 ms.

## Pooled cores

Forty proxies cannot have a core each, and a sleeping one costs the leader 17 us for each reply: at
80,000 batches/s that saturated its sender (p50 1,425 us, against 877 at 40,000). So the proxies of a
crowded host now share ten reserved cores, and take turns on them with `sched_yield`. `proxies` went from
877 to 520 us with forwarding, and from 1,229 to 647 us without, each at a higher batch rate that sleeping
proxies could not sustain.

With 200 proxies, 20 to a core, the pool lost: p50 5 to 13 ms and p99 500 to 980 ms in six runs, against
5.0 and 178 ms in one run with sleeping proxies. A higher threshold for backing off did not rescue it (8.8
and 208 ms, and a view change). So a pooled core takes at most six proxies, a bound that we did not sweep.

Linux schedules each session as a group, and a yield gives way only within the group. So `cluster start`
leaves proxies in its caller's session. Where they are in separate groups anyway, they lose whole time
slices to each other, and the back-off rule should return them to sleeping; we did not measure that.

## A pool without fractions

The pool's size came from three fractions of the core count, fitted to a leader with four polling threads. I/O threads come and
go, so the pool is now whatever nobody has reserved, less one core for each local follower. Its members look every 50 ms.

`customer` with `memory`, p50 in us, three alternating runs of 2 s each. The first had 0.2 to 0.8 cores of steal time.

| Variant | p50 | Verdict |
|---|---|---|
| 5 cores left for background work, pool of 10 | 1,327; 975; 926 | |
| 4 left, pool of 11 | 1,130; 975; 844 | Chosen |
| 5 left; a member yields after each iteration, not only when idle | 1,130; 1,008; 975 | No gain |
| 4 left, that yield, and two I/O threads for a pool of 12 | 1,065; 1,040; 991 | The wait moves to the leader |

Three faults made the first version collapse or stall. They share a cause: the scheduler divides a session's weight among its
running threads, so a proxy's thread on a shared core has a small fraction of the weight of a replica's, and waits tens of milliseconds.

| Fault | Fix |
|---|---|
| In a saturated pool, the other members' long turns counted as a lost core. Members backed off 200 to 340 times in a run, and crowded the shared cores. | A member's own work is credited against its losses. Back-offs fell to under 10. |
| A member waited 73 ms for the placement mutex, we infer, whose holder had just moved to a shared core. | No system call is made under it. |
| A core lost its pooled name when one member left, so background threads could take it. | Three members hold a name each. |

**The interrupt core stays.** We meant to remove its poller, as a mechanism for one host. But `customer` with `disk` had a p50 of 1,819,
2,523, 2,589 and 4,391 us with it, and 2,196, 2,785, 3,310 and 5,046 us in the runs beside those without. It lost in two more pairs, in
which the generator fell behind.

**A passive follower still polls.** In `customer` only one follower is passive, and its loop is 30 to 90% busy, since it is often made
active. A sleeping one would keep its reservation, so we expect no core from it. Our one attempt never detected passivity, and
measured nothing.

## A pool that follows the load

Members took the core of their index. With uneven proxies, the busiest of 9, 10 or 11 cores had 15, 8 or 15% more than the mean load,
so an eleventh core gained nothing. And a client that reserves no cores shared five with all background work, while proxies polled on 18.

| Option | Verdict |
|---|---|
| Sleeping proxies, placed by the kernel | Two wake-ups a command, of 17 us each for the sender. Not built again. |
| Each member moves when it sees a better core | Four equal members a core need swaps, and half a swap overloads a core until the partner follows. Not built. |
| A table in shared memory | It outlives the cluster, and ignores network namespaces. Not built. |
| A starved process holds a name, for which the pool gives up a core (97cfd5d3) | It sees no other program's threads. Replaced, without a measurement of its own. |
| Members publish their loads as names, and all compute one plan at the same instant | Chosen. The idle time of the shared cores sets the pool's size. |

With it, a member that backs off sleeps on its own core, and a passive follower reserves none. Under an external load generator
without reserved cores, `disk`, 300,000 commands/s, three runs of five measured seconds each:

| | p50 of a second, us | p99 of a second, ms |
|---|---|---|
| By index, a fixed size, a passive follower that polls | 2,242 to 3,958 | 14 to 28 |
| Chosen | 1,173 to 1,914 | 2.4 to 17 |

Those three changes were not separated there. Under `cidrel bench`, whose workers reserve cores, none of them moved the
[median](median.md).
