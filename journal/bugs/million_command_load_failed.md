# The load of the million-command tests failed on a busy host

- **Found by:** CI, in `test_s18_uncommitted_commands_of_a_crashed_leader_take_effect_once`. The test had four wrong assumptions.

| Symptom | Reproduced by | Cause | Fix |
|---|---|---|---|
| The leader never executed a million commands | A pause of the proxies for 3 s beside eight writers that sync. It stayed at 278,070 | The test paced its load by the replicas only, so 120 MB queued in the proxies and arrived at once. The leader's write-ahead log refused 1,844 batches. The proxies took that for congestion, and reduced their windows from 1 GiB to 18 MB. Only a commit frees or raises a window, and the test prevents commits | Each step also waits for a `PING` on a new connection to each proxy. With the same faults, the leader refused nothing, and the load took 13 s |
| The same, with a healthy disk | A load average of 150 on a host that stole half of the CPU: a window fell in 3 of 6 runs with leader ordering, four at a time | One or two proxies reduced their windows, although no datagram was dropped and no batch refused. In two runs the leader had skipped commands, so batches were reordered; a stalled I/O thread is the likely cause. The test kept sending those proxies their share | Without a quorum, a proxy whose window has fallen gets no more bursts. Four runs then reached the million with one or two such proxies, two of them with injected loss. A retry now opens a connection to the next proxy, since the preceding burst may have used the same one |
| "The load took over 30 s" | Pausing each node for 30% of the time: 26.5 and 30.4 s | The test spent 90% of that time in 1,000 sequential requests for metrics. The leader kept up | The checks overlap each other and the next step: 22.5 and 19.9 s. They now also omit the two replicas that get no load |
| `replica-3` led after the setup | The writers alone | A stall of 1.1 s made the first candidate resign. The test also counted view changes of its setup as ones during the load | The setup transfers the leadership to `replica-0`, and later checks ignore its events |

CI then failed with all three windows reduced. With leader ordering beside a full build, that ended 5 of 10 loads, and 8 had at least one such proxy. With
`network.send_offload = "off"`, no window fell in 9 loads. So the I/O threads are the cause, and the two cases with leader ordering now turn them off. Those no longer cover them, and keep their assertions.
A second model found the old test wrong, and asked to leave the threads on with deadline ordering. The product still takes such reordering for a loss.

- **Unchanged:** The commands, the limit of 30 s, the other settings, and the thresholds of the pacing.
- **Not changed in the product:** A proxy must stop sending to a leader that refuses batches and commits nothing.
- **What remains:** Three replicas must write up to 480 MB each within those 30 s, and one proxy must keep its window. Those four runs, side by side on the starved host,
  took 34 to 43 s.
- **Wrong guesses:** That a stalled proxy, or four cores for all nodes, sufficed. Both passed in under 10 s. Then that the first cause was the only one of its symptom:
  2 of 7 whole runs still failed.
- **Result:** At load averages of 40 to 170, two at a time, 11 of 12 whole runs passed. The other reached its million after about 60 s, which is too late.
  Two of its proxies had reduced their windows, and it had 8,388 batches instead of about 2,500. Why it was that slow is not established.
