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

Wrong guess: that missed deadlines would cost latency. Those runs were faster. We suspect a hold or a batch spacing that is
too long otherwise, and have not verified it.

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
