# A proxy on several cores

## Problem

`hot-proxy` offers one proxy 210,000 commands/s on 14,000 connections. A command's `send` and `recv` take over 10 us
([proxy-event-loop.md](proxy-event-loop.md)), so commands waited 200 ms in the sockets, until several shared each call.

## Options

| Option | Verdict |
|---|---|
| Several whole proxies in one process | Scales best, but each needs a UDP port, they multiply the batches, and `CLIENT LIST`, the memory limits and the metrics span them. Their number cannot follow the load. Not built |
| Threads that own the connections, and one for the rest | Two hand-offs for every command at any load. Not built |
| **The event loop hands long queues of reads and writes to threads** | Chosen. Nothing changes below 32 ready reads or 16 writes, and `ProxyCore` stays on one thread |

## Results

Three alternating runs of 3 s each, `memory` durability, 32 cores. The first version gave each of five threads one
group at a time, and the event loop did the rest itself. The same build added [pipelining](pipelining.md).

| | One thread | First version |
|---|---|---|
| `hot-proxy`, p50 | 195 to 281 ms | 37 to 56 ms |
| `hot-proxy`, p99 | 474 to 747 ms | 72 to 157 ms |
| `peak`, p50 | 299 to 422 us | 307 to 364 us |
| `peak`, p90 | 631 to 1,262 us | 512 to 582 us |
| `customer`, p50 | 1,130 to 1,425 us | 1,196 to 1,425 us |

The threads used only one core in all. The second version queues up to four groups for each, and then 93 to 95% of the
calls left the event loop. A third of the loop's samples were cache misses on connections, so it also prefetches them.

That version was compared with the same code without threads, but the host took 0.6 to 13 cores away during the
runs. `hot-proxy` had a p50 of 266 to 382 ms without threads. With them it had 38 and 70 ms, and 1.5 s in a run that lost
10 cores. So the threads gain by themselves, and a gain of the second version over the first is not shown. `zones`
ranged from 0.9 to 21 ms without threads and from 1.1 ms to 1.3 s with them, following the stolen time; whether the
threads cost anything on a starved host is open.

## What remained

The threads later proved harmful for mere bursts, and `hot-proxy` is no longer saturated; see [loaded-tails.md](loaded-tails.md).

Nearly all of the remaining wait is before the read. The event loop still calls `epoll_wait`, and parses and answers
every command. In a profile of the second version before the prefetches, it used 0.7 cores for 145,000 commands/s that arrived
two to a read. So a proxy remains saturated at 210,000/s, and only the first option would remove that limit. Adding proxies
does the same.

## The cost of a batch

In a profile at five commands a batch, the kernel had 76% of a proxy's samples, `malloc` 0.6%, and no function of the proxy
over 1.5%. So the few allocations of a batch were left as they are.
