# The proxy's CPU time for a command

## Problem

In `customer`, 40 proxies share about ten cores, and a command cost 28 us of the 33 available: TCP 13.2, user code 8.1, UDP 3.9
and encryption 1.4. The aim was 22, with user code at 3. In a model of four proxies that take turns on one core
([batch-threshold.md](batch-threshold.md)), each microsecond saved lowers the median by about 20 us.

**The aim was missed.** The changes below save about 1.2 us, a fifth of the user code.

## Method

The machine had other work, and no hardware counters. So the setting was scaled down: three replicas, and two cores with four
polling proxies each, at 7,500 commands/s and 500 connections for each proxy on average. A command costs about 21 us there, 5 to
7 of them in user code. `perf` sampled both cores for 4 s, and samples in idle polling were excluded.

Two cores differ by 15% for the same binary, which first gave us a false gain of 20% from huge pages, and another from turning
address randomization off. So each core ran two proxies of each binary, with equal shares of the load. The same binary on both
sides then differs by up to 0.2 us of user time. Absolute times drift between runs; only those of one row compare.

## System calls

| For each command | Proxy | Minimum |
|---|---|---|
| `recv`, `send` | 1.01, 1.00 | 1, 1 |
| `sendmmsg`, `recvmmsg` | 0.27, 0.25 | One each for a batch |
| `epoll_wait` that no `sched_yield` follows | 1.5 | One for each turn with work |

## Changes

User time for a command, in us, each change against its predecessor:

| Change | Before | After |
|---|---|---|
| The tracer of `cidrel bench` decodes only the commands that it samples | 6.69 | 6.49 |
| Events go directly to the client; clients and connections are in slot arrays, and prefetched | 5.56 | 4.84 |
| No second iteration after replies, prefetched clients for them, and a quarter of the stall monitor's samples | 4.59; 5.51 | 4.45; 5.13 |

An event used to follow five dependent pointers, from the loop's registration to the connection, and then missed on each of the
connection's cache lines in turn. A connection gets a command every 66 ms, so each was a miss of about 130 ns. Two remain.

## What gained too little

| Variant | Without | With | Verdict |
|---|---|---|---|
| Huge pages for the text, the heap, or both | | within 2% | A TLB miss costs 70 ns here, so the pages of four proxies evidently fit |
| No address randomization | | within 2% | Only two of a core's four proxies then shared addresses |
| Link-time optimization of the 31 hot sources | 6.44 | 6.35 | Measured with uneven shares that favoured it |
| That, with a profile | 6.35 | 5.17 | Also with uneven shares. A profile in the repository would be stale after each change |
| `cold` attributes on `make_error` and `log_event` | 4.97; 4.81 | 4.74; 4.72 | At the limit of the method |
| Reading sockets only when a batch is due | 4.84; 5.21 | 4.67; 5.32 | |
| `syscall()` instead of glibc's cancellation points, an early return from `LogReader::poll`, and histograms without cache misses | 4.74; 4.71 | 4.46; 4.52 | The total with the kernel's time moved by 0.0 and 0.3 |

## What remains

No function takes more than 0.2 us. Parsing and validation take 0.8, decoding a reply and rendering its results 1.0, building a batch
0.5, dispatching events 0.5, and the fixed work of two loop iterations most of the rest. We infer that this is the cost of fetching
and predicting code after each system call, since only the profile-guided layout changed it. Halving it would take a second, short
path for the common command, beside the general one.

A `send` takes 7 to 9 us, over half of it in the client's receive path, which loopback runs on the sender's core. A datagram takes 6 to 9
us to send. So the number of batches matters more than the user code, and [batch-threshold.md](batch-threshold.md) continues there.
