# Operator mistakes

An independent check of the fixes for configuration mismatches, log identity, salvage and old disks. The question: does
a further mistake still lose, repeat or change an acknowledged write, and does each error name its cause?

## Method

Real processes on loopback: 3 replicas (5 where stated), one proxy, 64 KiB between checkpoints where files mattered. Each
case recorded every acknowledged `LEDGER.CREDIT` with its reply. After the mistake it compared the balance, `REQUEST.GET`
of every ID, and `LOG.READ` from position 1 with that record. No load ran during a mistake. Archives were directories.
Each case ran on a build from before reference segments, and again on 75f8f78, where the old copy with 5 replicas failed
in its setup. The cases with reference segments ran only on the second build, and the tests below only on the first.

The 48 tests in `test_agreement`, `test_log_identity`, `test_old_disks`, `test_salvage`, `test_answer_accuracy` and
`test_archive_faults` passed. Not repeated: a ledger proxy against key-value replicas, and resends by ioredis itself.

## Faults of the first check

A serving cluster never had a wrong balance or request ID, except after a confirmed `accept-loss`. Faults 1 to 4
concern the history, and three had one cause: segments and archive objects did not name their log.

| # | Mistake | Result |
|---|---|---|
| 1 | `restore` (a drill, then the real one) or `format` is repeated with one `cluster_id` and archive | Every node is ready, but archives nothing and only logs a warning. `verify --archive-of` says intact. `restore --archive-of` exits 0 with 3,000 writes of the earlier log instead of the acknowledged ones |
| 2 | `accept-loss` runs while the disks are unmounted, and they are mounted again later. Or it runs on a clone that shares the archive | The fork of the other log hides the archive. `LOG.READ` returns that log's entries under the original `log_id` |
| 3 | Replicas restart with a stale file that has `log.retention_bytes` but no archive | They are ready, log no warning, and delete 3,900 unarchived entries. With another `archive_dir`, archived entries are `TRIMMED`, and the first archive has a gap afterwards |
| 4 | One replica's `history/` is copied from another cluster with the same segment boundaries | `verify` says intact, and `LOG.READ` returns 6,000 foreign entries. A backup with a foreign `history/` passes `verify` too |
| 5 | Two `accept-loss` commands run at once | In 1 of 6 pairs, the only replica with data accepted the second plan while it led the first, and stopped as `diverged`. Both commands hung for 20 s, and a third resumed with every write |

The first try of 4 passed, because the foreign history ended before the checkpoint.

Lesser faults:

- The plan of `accept-loss` keeps position 0 without saying that the archive has 5,000.
- `verify` passes an older backup that was copied over a newer one: checkpoint at 4,800, log through 4,000.
- `backup --to` a directory inside a replica's `checkpoint/` succeeds, and that replica then fails to start.
- Without `settings` files and before the first checkpoint, one start with a wrong request ID key records that key. The
  original is refused afterwards. Every reply stayed right.
- After `restore` into a reused directory, `replica-0` logged `the disk is an old one` in 12 of 12 starts, and recovered.
- Messages that miss the cause: `accept-loss` against 0.1.0 nodes prints a JSON exception; `backup` with reordered
  replicas or 0.1.0 nodes says only that no majority is reachable; `2 other replicas must confirm ...; 2 have answered`;
  `accept-loss` on a mix of formatted and restored replicas says that the cluster recovers, though it never starts.

## Mistakes that did no harm

| Kind | Tried |
|---|---|
| Configuration | A proxy lists 3 or 1 of 5 replicas, with 2 running; swapped names; swapped addresses; two names for one address; `durability` changed after `kill -9`, both ways; 3 of 5 replaced machines return with a stale file (two followers lost their leader for a time) |
| Keys | Rotation steps early and twice; retiring the last key; `SIGHUP` with a stale or empty ring; a wrong request ID key, also during an upgrade |
| Running cluster | `format`, `init`, `restore`, `verify`, `accept-loss`, `doctor`, a second `replica` or `proxy`, `cluster start` with other settings, `backup` twice or onto a data directory, wrong node names |
| `format` | One replica while the only other holder of a write is down; a majority; killed after 5 to 40 ms; mixed with `restore` |
| `backup`, `restore` | Killed; resumed from another backup; onto the source; onto a majority of a cluster that has served; past the end; with another cluster's archive. Of 33 deletions, truncations and bit flips in a backup, `verify` reported 32; without `bounds`, the restore was complete |
| `accept-loss` | Killed after 10 to 40 ms and repeated; a replica returns with the writes that were given up |
| Directories | Swapped; swapped `wal/`; an old copy with 2 of 5 lagging; `wal/`, its segments, `checkpoint/`, its manifest, `history/` or `identity` deleted on one replica or on all. On all, `wal/` needs `accept-loss` and `history/` makes `LOG.READ` fail |
| Reference segments | The oldest log segment, or `wal/`, deleted on each replica in turn; a backup; a restore from a data directory |
| Archives | Two clusters with different IDs; a running clone with the same ID, which logs a warning |
| 0.1.0 | Its nodes and commands beside new ones; its replicas on new data, which they refuse and leave usable |

## Second check, on 6878d23

Every case above ran again, and faults 1 to 5 no longer reproduce. In each of 18 concurrent pairs of `accept-loss`, one
succeeded and one was refused. Of the lesser faults, only the backup inside a data directory is fixed. An older backup
copied whole over a newer one still passes `verify`, now as the older backup. The foreign `checkpoint/` and `wal/` cases
showed little: their setup copied every data directory, so no replica served.

New cases found these faults, all open on that build:

| # | Mistake | Result |
|---|---|---|
| 6 | One stopped replica's `checkpoint/` is replaced by that of another log with the same request ID key: from before a `format` or an `accept-loss`, or from the source of a `restore` | **The cluster loses acknowledged writes.** The replica counts as complete, and the healthy majority adopts its checkpoint. Balances are the other log's, request IDs are unknown, and a retry executes again |
| 7 | The file loses `archive_dir`, and then each disk is replaced in turn | All are ready, and positions 4,001 to 7,178 are deleted unarchived. Only the replaced disks recorded the archive |
| 8 | `history/` comes from another log with the same `cluster_id` | `verify` says intact. On all replicas, `LOG.READ` returns 6,000 foreign entries; once dedup runs are rebuilt from them, a retry executes again. On one replica, no wrong answer was seen, and a state transfer detected it |
| 9 | `archive_dir/CLUSTER_ID` is created empty while the archive is unmounted, or a copy of the archive lacks its oldest object | `TRIMMED` for archived entries, without `log.abandoned_archive`. They return with the archive |
| 10 | A proxy without an entry is paused while all replicas restart, and a user is removed | `reload` exits 0 without that proxy, and the user then writes through it. A later `reload` reaches it. Fixed since: see [agreement.md](agreement.md) |

Fault 6 ran 16 times on one replica: 8 lost writes, 3 repeated view changes without serving, and in 5 the replica stopped as
`diverged`. The first guess, that both logs need the same shape, was wrong. In the run whose log was read, the checkpoint
was at index 139 and the leader at 104, yet the replica followed view 1 from 139. The `log_id` moves with `wal/`, and
nothing ties the checkpoint to it. The first check missed this because its foreign checkpoint had another request ID key.

With the fix in a39c1bc, 13 runs of fault 6 kept every write, and in fault 7 the first replaced replica stops and names the
archive. That fix compares the manifest with `manifest-copy`, so **fault 6 remains when that file is copied too**: 3 of 3
runs lost every write. Faults 8 to 10 remain. A `log_id` in the manifest and the history would remove the cause of 6 and 8.
Both have one since: see [log-identity.md](log-identity.md), which also lists what remains of fault 8.

These lost nothing silently. The load was at most 1,000 writes/s, each retried until acknowledged:

| Kind | Tried |
|---|---|
| Under load | `format`, `accept-loss`, `restore`, `verify`, `doctor`, `fault` and a second `replica`; a start from a copy of a running replica; `wal/`, `history/` or `checkpoint/` deleted under one; 8 backups right after a leader change, each with the last acknowledged write |
| Proxy keys | A rotation under load with two unlisted proxies of one name; a stale or empty file, or the cluster key instead; `key derive` twice, and onto either other secret, which it refuses |
| Role `transfer` | A demotion, a misspelled role and a removal, on listed and unlisted proxies |
| Reference segments, 512 MiB of retention | A different log segment deleted on each running replica under load, then `kill -9`; the same ones on all, with an archive; one moved away, replaced by a foreign one and moved back; retention set to 0; `log.always_compress` |
| Every copy deleted | The same log segment on all, without an archive: `LOG.READ` times out and `backup` fails, but every replica is ready. All of `wal/`: `accept-loss` says that it keeps 1,198 positions, though `LOG.READ` then fails at 134 |
| Archives | A backup with another log's archive; a wrong `--log-id`; an outdated copy at a new or the same location |
| `bench`, `check` | Twice against a cluster with data; a history against another cluster, which is reported |

Not tried: S3, wall clock corrections, client resends, and another state machine.

## Third check, on f11c380

One or two cases of each fault ran once, at under 1,000 writes/s in total. The cases of faults 1 to 8 and 10 no longer
reproduce. In fault 10, `reload` now exits 1 and names the proxy, which keeps the removed user until a `reload` reaches it.
Not repeated: `format` in 1, the clone in 2, another `archive_dir` in 3, and the source of a `restore` in 6.

No acknowledged write was lost from a balance, but these remain open:

| # | Mistake | Result |
|---|---|---|
| 8, in part | Only `history/*.segment` is copied to every replica, from an earlier log with the same `cluster_id` | **Wrong answers.** `verify` says intact, and `LOG.READ` returns foreign entries. With the dedup runs deleted too, `REQUEST.GET` is wrong for 1,600 of 2,000 IDs, and **a retry executes again**. Segments name no log |
| 9 | `archive_dir/CLUSTER_ID` is created empty | **A wrong `TRIMMED`** for 1,600 archived entries, until the archive returns |
| 11 | `bench --history` names an existing file, here `secrets/request-id.key` | It overwrites the file and exits 0. Replicas need that key to restart |

Parts of another log's directory, copied onto one replica, changed no answer:

| Parts | From before a `format` | From before an `accept-loss` |
|---|---|---|
| `history/` | Refused | Refused |
| `checkpoint/`, `manifest-copy` | Refused | Refused |
| All three | Refused | `verify` says intact. The replica stays `recovering` until the log passes its checkpoint, then is `diverged` |

With the last case on every replica, none serves. The plan of `accept-loss` then shows the copy's position under the
current `log_id`, without saying that the checkpoint belongs to the replaced log. That plan was not confirmed.

No legitimate step was refused. A new cluster, one from a killed and repeated `restore`, and one upgraded from 0.1.0 each
kept every write through `kill -9` of all replicas, a replaced disk with a kill, two `accept-loss` commands each followed by
kills, `verify` and a restart. Wrong node names, paths or inputs were refused in 18 commands, which covered every subcommand
but `init` and `quorum-floor`.

The local audit passed with seed 1: 60 s, 67 faults, 6,737 attempts, 2,270 log entries and no violation. It has no rate
option, so it ran from a copy whose six clients slept 65 ms for each command.

Faults 8, 9 and 11 were fixed afterwards: see [log-identity.md](log-identity.md#branches) and
[archive.md](archive.md#an-archive-that-loses-objects). An output of `bench` may replace only an empty file or one of its own
kind, which keeps scripts that reuse a path working. Its siblings were `cluster stop`, which deleted all of `run/`, and the
proxy key file.

## Edits to earlier fault tests

From reading the changes between 5e8094c and 788f95e. No mutation was run.

| Edit | Verdict |
|---|---|
| `CatchUpScenario`: 34,000 accounts, not 30,000; `dedup.run_retained` no longer expected | **Weaker.** The count was raised to avoid a merge between two transfers, and a later commit removed the assertion. A unit test covers `reset()`, but no scenario asserts that a repeated transfer keeps its runs. Run both counts, and assert at 34,000 |
| `vote_checker.cc` | As strict for the super quorum. It takes the designated quorum from the message under test, and should assert that it is a majority with the leader. Results without a hash create no ballot |
| `invariant_checker.cc` | Narrower by necessity: followers now relay results without a hash. `GroupResults` is checked instead, and two mutations target the responder |
| `cluster.cc` | Narrower: it skips replicas with an unrelated log, and resets the checker when an epoch is reused. `seed_run.cc` requires those replicas to stop |
| `forwarding_scenarios.cc` | The deleted test covered a removed option. The remaining one keeps its limits. The case of one delayed follower has no direct replacement in this file |
| `S16` | Stricter limits, but each seed now takes only one of the two ways to catch up |
| `S13` | Unchanged |
| `seed_run.cc`, `workload.cc` | Stricter: no pause of the load, no client backoff, no faster disks |
| `test_rollback_of_all_disks_is_reported` | As strict. It tests the checker, and needs a loss that the replica cannot detect |
| `SecondCopyOfABatch...`, `S04`, the congestion scenario | As strict. Each edit establishes a precondition, and the assertions are unchanged |
| `test_execution_thread` | As strict. It now also runs on 2 cores |
| Mutations | Five keep their bug. `write-follows-read-in-batch` is replaced by `repeated-read-sees-later-write` |

From reading the changes up to 2276151, again without mutations:

| Edit | Verdict |
|---|---|
| `ScrubberTest::prepare_checkpoint` | As strict. The loop establishes the precondition that one further checkpoint only assumed |
| `RestartsFromTheCheckpointAndKeepsOnlyItsFiles` | As strict for every name but `spare-*`. Another test bounds spare files, but not right after a restart |
| `test_background_kills` | Same assertions and kill count. **Slightly weaker** trigger: a reused spare file has its size before the first write, so a kill may come at the start of a merge |
| `AFileWithAReaderIsNotReused` | As strict. `segment_count == 0` still proves that the interruption ran |
| History harness | As strict. It adds inputs and creates the archive directory |
| Simulator: log damage lasts with reference segments | Right, since the log is then the history's copy. **Narrower** in the half of the seeds that allow references: damage in unreferenced bytes also counts, which exempts the replica from the progress check and allows fewer further losses |
| Audit workload | Broader, with the same checks. Holds rise from 16% to 20% of writes, and single captures and releases fall from 26% to 15% |
| Audit hold rule | As strict. A hold's only change used to be its end, and the ID must now outlast adjustments too |

## What is not promised

| Item in `docs/guarantees.md` | Could a design promise it? |
|---|---|
| A disk rolled back in place across a reboot | No, short of trusted hardware or of waiting for more than a majority |
| Prompt detection of corrupted history blocks | No: only a read finds them. A full read at each start would only shorten the interval |
| Dishonest nodes | Not with 2f+1 replicas |
| An archive that loses objects | Not the entries. But replicas could detect the loss, as in fault 9 |

The list now holds only what no design could promise. Faults 6 to 10 do not belong in it, since a design can prevent each:
6 and 8 break promises 1, 4 and 12, and 7 breaks promise 10.

## Fourth check

109 scripted cases used every subcommand, with 3 replicas and the method above, and also retried every seventh write. They
first ran on cbf2aeb or 9e29e3a, except six that were added with the fixes. All ran again on 78f2693 (104 passed) and on
bc1730a (106). On 09b04c5, 12 of 15 cases with upgrades passed.

Faults 8, 9 and 11 no longer reproduced as described, but each had siblings:

| # | Mistake | Result | On the last build |
|---|---|---|---|
| 12 | All disks return from snapshots | Positions were reused under one `log_id`. Archiving stopped, and `restore --archive-of` yielded 500 abandoned writes | Fixed |
| 13 | An upgrade is rolled back to copies and repeated | The same, and the first upgrade's checkpoint gave a wrong balance | Fixed |
| 14 | The first upgrade's disk or `wal/` then returns on one replica. Or a disk of 0.1.0 from before a `format` does | The healthy majority counts itself incomplete and stops. In 2 of 4 runs with the latter disk and a lost one, `accept-loss` served the foreign log instead of 1,000 acknowledged writes | **Open**: all upgrades derive one `log_id`. The outcome depends on timing |
| 15 | A directory or S3 archive is emptied, and its objects are copied back | `verify` said intact, and a second fork hid the objects | Fixed |
| 16 | Segments of another log of 0.1.0 arrive after the upgrade | `LOG.READ` returned 850 foreign entries, and retries could execute again | Fixed |
| 17 | One bit flips in the last disk's `history/bounds` | All were ready, but neither read nor wrote the archive | Fixed |

Also fixed: a lost middle object was not uploaded again, `init` replaced `proxy.keys`, and `accept-loss` printed a JSON
exception for replicas of 0.1.0.

These changed no answer:

| Kind | Tried |
|---|---|
| Mixed branches | 10 sets of files on all replicas and 12 on one, from before a `format`, an `accept-loss` or a second `restore`; `accept-loss` after such a mix; 8 mixes of two backups; restores across archived branches and after a drill |
| Settings | Restores that differ in key, position, retention or release; retention on one replica; a file with one replica; 7 wrong data directories; an added, moved, abandoned or unmounted archive; a wrong prefix on the mock S3 server |
| Damage and old disks | A flipped bit in 10 other kinds of file on the last disk; 5 kinds of old disk beside a lagging peer |
| Answers, users and keys | Commands under partitions; wall clock steps of a year; 7 faulty reloads; early key activation |
| Legitimate steps | Six `accept-loss` commands, replacements of every disk and two generations of `restore --archive-of`, on new and upgraded data; 30 starts per build from directories that count as copies, after `kill -9` under load |

After repeated `accept-loss` commands that lost nothing, `verify` and `restore` can still ask for `--log-id`. Not tried:
5 replicas, reference segments and client resends.

The replacements of `MovedClusterResumesFromTheBestLog` and `test_cluster_starts_from_copies_of_all_directories` are as
strict. `test_lost_objects_are_named_and_justify_no_trim` is slightly weaker: its wait no longer proves an attempted trim.

"What is not promised" has two new statements. No design can detect mixed files of 0.1.0 in general, since they name no
log. But a random `log_id` at the upgrade would prevent fault 14, so the list again holds one limit of this design.
