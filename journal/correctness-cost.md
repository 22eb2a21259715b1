# What the correctness fixes of 0.3.0 cost

## Method

| Commit | Contents |
|---|---|
| a204583 | Release 0.2.0 |
| bdd580a | a204583 plus one large commit with speed work and the first fixes |
| 50c83b3 | bdd580a plus the correctness fixes up to the first measurement |

Each comparison had a fresh virtual machine with 32 AMD EPYC vCPUs that ran nothing else. Both commits were built with
`scripts/build`, and alternated for three rounds, the older one first. A round ran each row below once, with its
commit's own generator, at 300,000 commands/s:

```sh
cidrel bench --profile NAME --durability MODE --warmup 3 --duration 4 --check off --json run.json
```

The kill rows of `customer` add `--fault kill-leader`. Each cell is the range of three runs. The gap is the longest time
without a successful reply.

In all 60 runs, no command failed, the achieved rate was 299,600 to 301,000 commands/s, and the fast path's share was
0.0%. Each run with a killed leader had one view change, and the others had none. Replies were not checked.

## Against release 0.2.0

The host withheld up to 0.30 cores.

| Profile | Durability | Commit | p50, us | p99, ms | Gap, ms |
|---|---|---|---|---|---|
| `customer` | `disk` | a204583 | 2,327 to 2,785 | 9.3 to 11.7 | |
| | | 50c83b3 | 2,048 to 2,261 | 5.8 to 7.5 | |
| `customer` | `memory` | a204583 | 1,098 to 1,163 | 3.7 to 4.3 | |
| | | 50c83b3 | 909 to 991 | 1.5 to 2.0 | |
| `peak` | `disk` | a204583 | 1,065 to 1,294 | 4.1 to 17.0 | |
| | | 50c83b3 | 1,327 to 1,491 | 4.4 to 6.9 | |
| `failover` | `disk` | a204583 | 1,163 to 1,327 | 27 to 30 | 21 to 28 |
| | | 50c83b3 | 1,327 to 1,393 | 15 to 20 | 30 to 36 |
| `customer`, kill | `memory` | a204583 | 1,065 to 1,098 | 31 to 36 | 36 to 45 |
| | | 50c83b3 | 926 to 991 | 18 to 33 | 43 to 48 |

`customer` is faster than in 0.2.0. The p50 of `peak` and both gaps are worse. In `peak`, the stage `proxy_queue` grew
from 8 to 15 us to 100 to 130 us. These differences include the speed work of bdd580a, hence the second comparison.

## Against bdd580a

The host withheld up to 0.13 cores.

| Profile | Durability | Commit | p50, us | p99, ms | Gap, ms |
|---|---|---|---|---|---|
| `customer` | `disk` | bdd580a | 1,851 to 2,327 | 4.9 to 8.1 | |
| | | 50c83b3 | 1,688 to 1,884 | 4.1 to 5.2 | |
| `customer` | `memory` | bdd580a | 942 to 1,008 | 1.7 to 2.0 | |
| | | 50c83b3 | 959 to 991 | 1.7 to 2.3 | |
| `peak` | `disk` | bdd580a | 1,327 to 1,393 | 4.7 to 7.7 | |
| | | 50c83b3 | 1,098 to 1,196 | 4.1 to 4.8 | |
| `failover` | `disk` | bdd580a | 1,196 to 1,294 | 17 to 21 | 35 to 42 |
| | | 50c83b3 | 1,065 to 1,458 | 17 to 21 | 31 to 40 |
| `customer`, kill | `memory` | bdd580a | 942 to 975 | 24 to 39 | 37 to 49 |
| | | 50c83b3 | 959 to 1,024 | 32 to 41 | 48 to 51 |

One `peak` run of bdd580a (1,327 us, 4.7 ms) was invalid, because the generator fell behind. It is included above.

## Conclusions

- The fixes after bdd580a show no cost beyond the spread of these runs: each range overlaps that of bdd580a, or is lower.
  The gap of `customer` overlaps only barely, with a median of 49 ms against 43 ms.
- bdd580a already has the higher p50 and `proxy_queue` (64 to 99 us) of `peak`, and the longer gap of `failover`. Their
  cause within that commit was not investigated.
- The p50 of 50c83b3 with `disk` differed by up to a fifth between the two machines, so compare only within a table.
  The manual's previous figures (p50 of 1,458 to 1,786 us for `customer` with `disk`, 844 to 876 us with `memory`, and
  909 to 991 us for `peak`) came from other machines. bdd580a did not reach them here either.
- Three runs of 4 s cannot show a small cost, nor one in catch-up, restart, archiving or disk faults.

## Later fixes against release 0.2.0

312e1be has further fixes. The method is the same, on another machine. Its host
withheld up to 0.19 cores from 312e1be, and up to 0.47 from a204583 in rounds 2 and 3. In round 1 it withheld up to 5.5
cores from a204583, whose medians then reached 306 ms, so its cells have two runs. No command failed.

| Profile | Durability | Commit | p50, us | p99, ms | Gap, ms |
|---|---|---|---|---|---|
| `customer` | `disk` | a204583 | 2,851 to 2,916 | 7.7 to 24.9 | |
| | | 312e1be | 2,130 to 2,523 | 5.7 to 6.6 | |
| `customer` | `memory` | a204583 | 1,229 to 1,458 | 5.0 to 7.0 | |
| | | 312e1be | 1,024 to 1,131 | 1.9 to 4.7 | |
| `peak` | `disk` | a204583 | 1,196 to 1,229 | 6.5 to 21.2 | |
| | | 312e1be | 1,393 to 1,720 | 4.3 to 6.5 | |
| `failover` | `disk` | a204583 | 1,360 to 1,425 | 36 | 28 to 29 |
| | | 312e1be | 1,393 to 1,491 | 16 to 25 | 30 to 38 |
| `customer`, kill | `memory` | a204583 | 1,065 to 1,098 | 40 to 58 | 30 to 43 |
| | | 312e1be | 991 to 1,098 | 25 to 27 | 39 to 46 |

As with 50c83b3, `customer` is faster than in 0.2.0, and the p50 of `peak` and the gaps are worse. The execution hashes
were not measured alone.

The same machine ran two checked loads with early retries and several failovers against 312e1be, three times each. No
run had a violation. Commits never stopped for a second, but [the backlog](../README.md#known-issues) lasted in all six.

| Load | Offered, 1/s | Achieved, 1/s | Gap between writes, ms | p50, s | p99, s | `OVERLOADED`, millions |
|---|---|---|---|---|---|---|
| A stranded leader, 40 proxies | 262,701 | 215,971 to 246,355 | 204 to 418 | 1.2 to 2.6 | 7.6 to 15.4 | 4.7 to 8.0 |
| Payloads up to 4 KiB, a wiped follower | 99,048 | 78,125 to 90,784 | 103 to 260 | 0.10 to 0.41 | 10.6 to 17.5 | 4.4 to 5.0 |

## The proxy's comparison of logs

fa4512b adds that comparison, which can cost a failover one round trip, and the other fixes of message version 7. It
alternated with a204583 on a further machine, with `cidrel bench --profile NAME --duration 4`. That includes the check, which
found no violation. In round 1 of a204583 the generator fell behind in `customer`, so its cells have two runs.

| Profile | Commit | p50, us | p99, ms | Gap, ms |
|---|---|---|---|---|
| `customer` | a204583 | 2,130 to 2,261 | 5.8 to 7.0 | |
| | fa4512b | 2,130 to 2,523 | 5.6 to 8.3 | |
| `failover` | a204583 | 1,425 to 1,491 | 29 to 31 | 26 to 28 |
| | fa4512b | 1,524 to 1,753 | 29 to 35 | 36 to 46 |
