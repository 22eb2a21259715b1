# The deterministic simulator

## Problem

The promises must hold under combinations of faults that real processes reach once in days. The protocol
had never run when the simulator was finished, so this was also its first test.

## Design choices

**Background work runs as one event.** Fibers would interleave tasks at each disk operation, but
production code holds `std::mutex` across I/O, which deadlocks on one thread. So a task is atomic, and a
crash inside it is a countdown of disk operations, after which every call fails without effect. The
cost: races between two running tasks are not explored.

**Files keep an undo log**, not a second copy. Appends then cost nothing extra, and a power loss can
leave each sector at any of its versions since the last sync.

**Clients send in bursts.** Ordering bugs need batches of different proxies within 100 us of each other,
and failure detection needs tens of milliseconds. A steady load that gave both would cost 20,000
commands a run.

**Seeds run in forked workers**, so that an assertion or a hang costs one seed.

**Speed.** 2,000 seeds took 278 CPU-seconds on a machine with a load average near 50: 0.14 s a seed,
or 15 minutes for 100,000 on 16 cores. The profile is flat (the largest entry, `memmove`, is under 5%).

## The history checker alone was too weak

With the history checker and prefix agreement, 600 seeds and the scenarios missed 5 of 25 seeded bugs,
and two more were noticed only by an unexplained timeout. A broken vote is visible to a client only if
the voter, then the leader, then the right other replicas fail within a millisecond or two.

More bias toward such moments was the obvious remedy and was not tried. Instead `VoteChecker` tests the
obligation itself: whatever a replica has vouched for must be in its log until a later view begins.

| Seeded bug | First failing seed before | After |
|---|---|---|
| `follower-inserts-late-batch` | 228 | 1 |
| `vote-ignores-repair-marker` | 228 (a timeout) | 7 |
| `recovery-skips-uncommitted` | none | 24 |
| `complete-before-catching-up` | none | 52 |
| `vote-ignores-earlier-keys` | none | 343 |

`recovery-ignores-nonce` needed a scenario. `restamp-trusts-clock` survived because the leader's cluster
time never goes back, which makes the rule redundant; the patch now removes both protections.

## Bugs found

| Effect | Cause | Fix |
|---|---|---|
| **Acknowledged commands lost** (1 seed in 2,000) | After a gap in the write-ahead log, a later metadata record restored `is_complete`. The replica joined a view change without entries that it had voted for | Only an install record ends a gap |
| **Committed entries lost from the history** with one lost disk | The leader checkpointed and restarted before the followers learned the commit point. All of them skipped the entries by state transfer although they held them, and then the leader's disk was replaced | Heartbeats carry the hash of the trimmed prefix. A replica that holds it executes it |
| **The abandoned log came back** after an accepted loss | A replica restarted with a disk of the old epoch, and its peers transferred its checkpoint | Transfers start only within one view, and a replica serves files only while a majority confirms its epoch |
| **`IDCONFLICT` for an attempt that took effect** | With a deduplication window below the batch age, the second copy of a batch found a later reuse of its ID | That command gets `TIMEOUT` |
| **An old disk passed as current** (1 seed in about 40,000) | While its replica was down, the replicas that had recorded its mark were replaced one at a time, and then vouched for it | Heartbeats pass on all marks, and a recovering replica is no witness |
| The commit point fell | Adopting a checkpoint assigned it | Take the maximum |
| No leader after an accepted loss | If the epoch's first view was replaced before a majority had installed it, too few logs were eligible for any view change | Logs of the old epoch count toward the majority, and the candidate must be in the new one |
| Every replica recovering after an accepted loss | An absent replica remembered higher incarnations than the wiped ones had taken | Each epoch has its own range of incarnations |
| `accept-loss` reported an error | The view had advanced between two of its calls | It is idempotent within the epoch |
| A view change never ended | The candidate kept selecting the log of a replica that could send but not receive | It excludes that replica from the next selection |
| A proxy never committed | It heard a different majority than the leader did | It commits on the leader's commit point too |
| p99 of 1.82 ms instead of 0.57 ms with dead followers | The leader kept syncing lazily until its 300 ms peer timeout | It syncs promptly while no fast quorum keeps up |
| A replica refused to start | A damaged identity file is rewritten only in a directory with known names, and `staging` was not one | Added |
| Fetched payloads were dropped before use | The late buffer was smaller than one batch. Only the simulator's sizes allow that | A floor of 1 MiB |

## Wrong guesses

Several failures were the simulator breaking the assumptions:

- It put back an old disk once heartbeats advertised a newer mark, but they advertise marks that are not
  yet durable. It now reads the peers' disks.
- It counted a replica as complete once it was normal. That becomes durable one flush later.
- It lost track of a flipped bit when a state transfer renamed the file.
- Clients stayed on a cut-off proxy that kept answering `TIMEOUT`.

Two were overload, and the simulator's demand was relaxed. With 4 KiB flushes, a 3 ms disk and 64 KiB
payloads, commits took longer than the clients' timeout, so the healthy majority got fast disks,
until [the clients backed off instead](fault-testing.md#simulator).
With 50 entries of log in memory, a recovering replica chased checkpoints for as long as the load lasted,
so the last phase paused the load after 2,000 commands. That limit was real. It has since been
[fixed](state-transfer.md), and the load now pauses only
[with 16 KiB of catch-up memory](fault-testing.md#simulator).

## Seeds run

These were the first runs. The later ones are in [fault testing](fault-testing.md#simulator).

| Seeds | Code | Failures |
|---|---|---|
| 39,000, from 20,000 to 61,999 | Three builds before the last fixes | 7: the stuck proxy, the old disk, 3 from the renamed damaged file, 2 from chasing checkpoints |
| 4,000, from 100,000 | `dc51bee`, with every fix above | 0 |

A run of 10,000 reached every probe but the two that scenarios assert. Real bugs still appeared at about
one in 20,000 seeds, so a longer run may find more.

## Known gaps

- Random seeds miss the four seeded bugs that only scenarios catch.
