# View changes without a failure

## Problem

On separate virtual machines at 300,000/s, a run of 30 minutes had six view changes without a fault, many lone
`leader_suspected` events, and a p99 of 45 to 100 ms against 19 to 27 ms in short runs. In 7 of 36 starts the leader
changed in the first 1.5 s of load. On one machine whose shared disk slowed down, there were once 15 view changes.

Unless stated otherwise, figures are from single runs on five 8-core replicas and ten 4-core machines with two proxies
and a generator each. Those generators fell behind, so the comparisons use ICMP echoes and logs, not client latency.

## Causes

We added the log event `loop_stalled`, with the thread's CPU time, run-queue time, blocks and page faults. It separated
two causes.

**Followers freed their late buffer in bursts.** Their ordering threads stalled for 20 to 68 ms every few seconds, mostly
running, with no page fault. Stack samples within the stalls showed `free` and `Follower::handle_submit`. One batch that is
never synced retains all later ones for 500 ms. The limit of 1,024 frees was for each call, and an iteration makes
hundreds of calls. With 2 for each addition, five replicas logged one stall in 148 s, against over 25 in 66 s.

**Freed memory stops a virtual machine's network.** In a start with two view changes, neither leader logged a stall. With
no Cidrel process running, we allocated and freed 1 GiB on each of the five machines. Each then delayed echoes by 100 to
126 ms, and once or twice more at intervals of 2.1 s. That is the period of Linux's free page reporting, which these machines'
balloon device uses. We infer that the hypervisor reclaims pages on the thread that serves the network. A direct write of
256 MiB caused no such delay.

That explains the starts, which came seconds after the previous run's processes and files had been freed. Under load the
replica caused it too: its resident memory fell by 50 to 150 MB every few seconds, with echo delays of 30 to 80 ms. The cache
of freed huge blocks was too small for one checkpoint's buffers, and matched only exact sizes.

| Cache of huge blocks | Memory released in 130 s | p99 of echoes | Resident |
|---|---|---|---|
| 64 MiB | 2.3 to 2.8 GB | 23 to 48 ms | 1.7 to 2.0 GB |
| 256 MiB | 1.1 to 1.6 GB | 13 to 14 ms | 1.9 to 2.0 GB |
| 256 MiB, four sizes for each doubling (chosen) | 0.3 to 0.8 GB | 7, 9, 21 ms | 2.0 to 2.3 GB |
| 512 MiB, the same sizes | 0.3 GB | 14, 34 ms | 2.3 to 2.6 GB |

The last two rows also had new merge policies for state files and the index. In a repeat of the second row, two hosts
were overloaded, and the others had 9 to 24 ms.

The cache raises the resident size at 500 million request IDs from 2.9 to 3.3 bytes for each. Releasing mappings that had not been reused for 10 s
(4315565) left it at 3.31, probably because a growing filter refills the cache within that time, and was removed.

Wrong guesses: the scrapes, first touches of memory, and a wait for a core. The leader logged no stall in these runs, so we
did not raise its scheduling weight; background threads are already at niceness 10. Status requests no longer make the
ordering thread wait for the storage mutex, but that was in every run here, and we did not measure it by itself.

## A timeout that remembers

No process can prevent a stall of its machine's network. The old timeout was twice the peak delay, which halved in 2.2 s,
so it had forgotten each stall before the next. It also never learned from a silence that ended in a view change.

| Option | Verdict |
|---|---|
| A higher default | Slows failover on every quiet machine. Not built. |
| A slower decay of the peak | One stall would slow failover for minutes. Not built. |
| Twice the second longest silence of 10 minutes, at most 200 ms | Chosen. A follower's own network stalls teach it too, usually before the leader has one. |

Lone suspicions fell from 48 in 148 s to 3 in 165 s; three of the replicas in the second run also had the larger cache. In
the simulator, eight stalls of 100 ms, 15 s apart, caused eight view changes, and now cause at most two. On one machine,
`cidrel bench --profile failover --duration 12` had gaps of 29, 29 and 38 ms, against 35 ms before. The cost is on the noisy
machines, whose followers reached timeouts of 90 to 205 ms.

The first long silence of a new cluster still changes its leader, as it did in one of three starts that came 12 s after the
deletion of a previous cluster.

With 40 proxies on other machines, runs of 8 and 14 minutes had no view change by suspicion, four lone suspicions each, and
a p99 of 27 ms. Three power losses of the leader then took 106, 120 and 192 ms, against 75, 92 and 125 ms with the old
timeout. The hosts withheld 0.2 to 1 core from each replica, and the most affected one still logged 61 and 15 loop stalls.

## Leaders that resigned in turn

A leader resigned after 500 ms without progress, and any follower that had not yet stalled for that long took over. With
`memory` durability a follower with buffer space left did not count as stalled at all. Heartbeats now carry the recent
stall, including flushes that nothing waits for, and a leader resigns only if its own is three times as long as some follower's.

| Simulated fault on all five disks | View changes before | After |
|---|---|---|
| Three stalls of 2 s, `memory` | 4 | 0 |
| The same, `disk` | 3 | 0 |
| 100, 300 and 700 ms for each operation, 15 s each, `memory` | 92 | 1; 2 with another seed |

The new scenario for the last row first demanded none, and then allowed four. An unrelated change of file sizes shifted its schedule to five
and seven. Several flushes in flight hide a slow disk from the stall detector, so a leader yielded to a follower that stalled 14 ms later. A successor's
flush must now also take under a sixteenth of the leader's stall. Twelve seeds then had no view change, and the scenario demands none again.

## A marginal scenario

`StarvedReplicasGetNoDuplicatesAndRecoverWithTheirProcessors` then failed with one seed: proxies sent 1.53 times the
distinct bytes, where 1.5 is allowed without a view change. The resends answered real losses. Followers relayed a copy of
every batch to the paused leader, which helped to overflow its socket buffer. They now relay only to a leader that they
hear. That seed has 1.47, and the mean of eight seeds fell from 1.44 to 1.40. The scenario is unchanged, and stays close to
its limit: seed 8, which it does not run, has 1.51.
