# Pipelining a connection's commands

## Problem

A connection had commands in one uncommitted batch, and a batch ended before a write that followed a read. Over 200
shared connections, the median command waited 200 us in the proxy for a commit of 630 us. A burst of 1,000 commands
with 20% reads needed about 160 commits.

## How execution knows that the predecessor took effect

| Option | Verdict |
|---|---|
| A command names its predecessor's request ID, which the dedup index must hold | No new state, but not transitive: a predecessor that is a retry is in the index although its own predecessor is lost. So a command must name all writes in flight. And a read has no ID: with 7 commands in flight and 20% reads, 79% of writes would still wait. Not built |
| The set of executed batches of each proxy | Every batch pays, proxies' incarnations must expire, and one deferred command would invalidate the whole batch for all its connections. Not built |
| **A sequence number for each pipelined connection, in a fixed number of slots** | Chosen. Losing a record causes only a skip, so nothing expires |

The records were first in the state table. That failed twice: reads would have changed the state hash at one position,
and a checkpoint that is rebuilt from the history would have lacked them. They are now an array of 4,096 that each
manifest holds, 150 KB at most.

## A batch that appears twice

A write's second copy is deduplicated. A read's second copy would see the connection's later writes, and its first
reply may have been lost with the old leader.

| Option | Verdict |
|---|---|
| A write waits for the reads in flight | Gains nothing for mixed pipelines |
| The proxy detects the late reply by its position, and returns `TIMEOUT` | Every failover would give errors to clients |
| The replies are replicated state | Up to 5 KB rewritten for each segment, and a displaced record would cause errors without any fault |
| **Every replica caches first replies, and the record says when a read may be a repeat** | Chosen. Followers execute reads anyway. The reply is the first one or `TIMEOUT`, and the latter needs a replica that has just loaded a checkpoint, or 8 MiB of later replies |

The reverse case is a copy that arrives after the skipped one was answered. The command's resubmission may have got
`NOSPACE` by then, which promises no effect. Hence the generation.

## Results

Three alternating runs of 3 s, `memory` durability, 32 cores. The later build also had the
[I/O threads](proxy-threads.md), which need 16 ready connections at once; these proxies have 4 and 25 on average.

| | Before | After |
|---|---|---|
| `mixed-pipelines`, p50 | 9.3 to 9.8 ms | 1.9 to 2.0 ms |
| p99 | 30 to 34 ms | 4.7 to 5.6 ms |
| Proxies' cores | 4.0 to 4.1 | 1.4 |
| `shared-connections`, p50 | 942 to 958 us | 827 to 860 us |
| p90 | 1,360 to 1,393 us | 1,098 to 1,163 us |
| p99 | 1.8 to 1.9 ms | 1.8, 1.8 and 5.7 ms |
| The median command's wait in the proxy | 196 to 216 us | 18 to 20 us |
| Its commit | 628 to 634 us | 692 to 746 us |

Of 100 random seeds, 45 catch a segment that is not marked as dependent, 39 a repeated read with a fresh reply, and 25
a deferred command that settles.

## Mistakes

- For 250 ms after any deferral, a proxy submitted each connection's commands one by one, so that each is deferrable.
  Keeping that rule made one deferral cost a shared connection a commit for each command. With a day of request IDs,
  0.15% of writes are deferred, so it would never have ended. Such commands are now dependent segments of one batch.
- The capacity check counted a segment's header twice, so a full batch could end with an empty segment, which replicas
  rejected. No seed fills a batch; a benchmark at saturation found it.
- While `kSkipped` was undecodable, 400 seeds passed, since the proxy answered `TIMEOUT`. The scenarios therefore
  demand that no command gets an error.
- The cache had one position for all evicted replies. Reads do not advance it, so after 8 MiB of replies without a
  write, a stream that displaced another got `TIMEOUT`. Evictions are now summarized by stream, in 16,384 buckets. The
  error remains possible if several streams of one bucket had evictions since the last write.
