# Unexplained delays and view changes

## `LOG.READ` without a reply after 7 s

Two reads at proxies that were cut off outlasted the request timeout of 5 s. There were three causes:

1. The timeout was tested only when a call to a replica returned, and a call on a cut link takes 4 s. Two calls take 8 s.
2. The timeout began again when the read's `LOG.TAIL` committed.
3. A read that waited for one of the six fetch slots had no timer.

A shorter call timeout would only shrink the excess, and would fail slow reads. Instead each read has a timer on the proxy's
thread, from its arrival, or from its wake-up after `BLOCK`. A stalled fetch is replaced only once, so that replacement now
waits for a reachable replica. Before, it blocked for another 4 s, even if the partition ended meanwhile.

The simulator had missed this, because its clients retry and nothing bounded a single reply. Every seed and scenario now
fails if a command without `BLOCK` waits 5 ms longer than the timeout, counted from the connection's previous reply
and without pauses of the proxy.

## The reply after 60 s

Once, after a power loss on all replicas, a reply took 60 s, which is the keepalive time of client sockets. Reading the code
found no such path. Commits use UDP and the proxy's own timer. `LOG.READ` is the only command that uses TCP to a replica; those
sockets have no keepalive, and no reply waits for them any more. The edge-triggered client sockets showed no lost wake-up.
The audit's own retry loops also last 60 s. The cause remains unknown.

Commands that are pipelined behind a `LOG.READ` start their timeout only after its reply, so twelve such reads without a quorum took 60 s,
until [the rest of such a pipeline was refused](bugs/pipeline_errors_take_several_timeouts.md).

## Three view changes for one killed leader

There was one. `cidrel bench` subtracted view numbers, and a view's number names its leader. In a stored result of `zone-return`
with "three", every replica is in view 3 and counts one view change: replicas 1 and 2, which had returned 8 s earlier, were passed
over. At 100,000/s, replica 1 took over in both of two runs. The report now uses the replicas' counters. Earlier counts of view changes
from `bench` and the fault runner are upper bounds.

## `failover-pause` on a saturated machine

The original output was lost. 100 runs beside builds passed. With 24 busy processes on the test's two cores, 1 of 12 failed:
the benchmark asks once, for 500 ms, which replica leads, and ended with "no replica reports that it leads" while no command
failed. It now asks again with a doubled timeout, up to 8 s.

## `FollowerWithALossyLinkStaysCurrent`

It failed once, on a commit that was not recorded. It allows the follower 150 ms to reach an earlier index of the leader.

| Build | Seeds | Samples | Median | 99th percentile | Maximum |
|---|---|---|---|---|---|
| After caa0dd9 | 460 | 4,600 | 26 ms | 58 ms | 89 ms |
| With caa0dd9 reverted, the suspect | 400 | 4,000 | | | 84 ms |

So the test is not marginal on this code, and the failure was not reproduced. The test and the fetcher are unchanged.
