# Zone relays

## Problem

At 300,000 commands/s from 40 proxies no commit took the fast path: ten packets a batch were too many, so the
leader forwarded everything ([commit-path.md](commit-path.md)).

## Design

A relay is an ordinary `Submitter` inside a replica, whose batches are groups. So the commit rule exists once. It lives
within one view, on the ordering thread. A proxy leaves its relay only if the leader answers twice while the relay
does not, because moving batches during a general stall would double the load.

## Results

32 cores without steal time, two runs of 6 s after 4 s of warm-up, replies unchecked. These runs are short, and differ by
up to 60%. `customer` with `memory` unless named. Datagrams and bytes are averaged over the whole run, with its start-up.

| Path | p50, us | Fast | Leader's datagrams/s | Bytes a command between zones |
|---|---|---|---|---|
| Forwarding | 1,065; 991 | 0% | 340,000 | 618; 642 |
| The same, an I/O thread for each follower and two for the leader | 1,229; 1,196 | 0% | 330,000 | 735; 778 |
| Relays | 2,261; 1,556 | 98 to 99% | 121,000; 148,000 | 794; 817 |
| Relays, no I/O thread for the leader (A) | 1,458; 1,360 | 99% | 112,000 | 791 |
| A, no I/O thread at all | 1,655; 1,360 | 99% | 121,000 | 711; 737 |
| A, groups 50 us apart | 2,015; 1,262 | 99% | 111,000; 127,000 | 802; 842 |
| A, groups 150 us apart | 1,491; 1,098 | 99% | 100,000 | 755; 747 |
| A, `protocol.copy_within_zones` | 1,622; 1,229 | 100% | 140,000 | 537; 513 |
| A, 5% of the deadlines missed | 1,130; 1,196 | 99% | 137,000; 120,000 | 845; 827 |

| p50, us | Forwarding | Relays |
|---|---|---|
| `disk` (relays as in A) | 1,884; 1,753 | 2,326; 2,015 |
| Two followers dead | 1,065; 926 | 1,524; 1,294 |
| `peak` | 332; 252 | 487; 381 |

Forwarding won every comparison, so `auto` keeps it, and relays serve `ordering = "deadline"`. Each core that an I/O
thread takes lengthens the proxies' queues. Leaving three cores for background work instead of five overloaded the cluster
in both runs. The latency cost of `copy_within_zones` is within the noise of the p50; its replication stage was 22 and
226 us longer.

## Why relays are slower than in the floor

Later runs drew their settings anew each second ([median.md](median.md)). p50 in us, `memory`, three runs:

| Setting | Cores for the proxies | `customer` | `late-batches` |
|---|---|---|---|
| Forwarding | | 970; 942; 922 | |
| Relays, three I/O threads for the leader | 7 | 1,694; 1,539; 1,095 | 2,081; 2,933; 1,468 |
| Relays, none for the leader (chosen on a shared host) | 9 or 10 | 1,123; 1,064; 943 | 1,166; 1,336; 1,229 |
| The same, a hold of 260 us, groups 100 us apart | 9 or 10 | 1,144; 1,109; 994 | |

So most of the loss was cores: a leader with a third of the packets kept the threads that forwarding needs. The rest is the hold. It must
cover the 90th percentile of a busy loop's delay, about 300 us, where the floor's idle loops need 230 and forwarding pays only the
median. 95 to 97% of the commits were fast. Relays remain 2 to 16% slower, so forwarding stays the default. We did not repeat the
comparison with a zone down.

Wrong guess: that the hold was too long. At 260 us, so many groups missed that the margin rose to its limit. The earlier
gain from missed deadlines did not recur.

## Late groups

`late-batches` took 1.04 to 1.30 times the relays' median, and 1.2 to 1.4 times that of forwarding. The leader's loop, datagrams and
execution took 1.88 to 1.95 cores, against 1.74 to 1.77. At 1,500 late groups a second, a follower often has two that await their
restamps, and the second made it request prompt syncs for all. It now awaits up to 16. In a simulation with runs of late groups, one
follower's requests fell from 208 and 148 to 0. It also waits half a round trip longer, and the leader's restamps allow for the 90th
percentile of the round trip instead of its median. The effect of these three changes on the latency was not measured.

## Encryption

Nanoseconds for one encryption with warm caches, on a busy machine:

| | 100 bytes | 260 | 1,286 |
|---|---|---|---|
| OpenSSL's EVP | 314 to 351 | 355 to 420 | 679 to 723 |
| OpenSSL's provider functions (chosen) | 237 | 237 to 258 | 549 to 658 |
| libsodium, AES-256 only | 227 | 277 | 802 |
| libgcrypt, a further dependency under the LGPL | 188 | 193 | 422 |
| Nettle, likewise | 123 | 194 | 715 |

The effect on a cluster's latency was not measured.
