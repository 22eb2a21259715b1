# Review of forwarding, the log on disk and the storage queues

A model that wrote none of the code read these parts as changed since 5e8094c. It looked for lost, repeated or reordered
writes, wrong replies, aborts of all replicas, unbounded growth and a stalled majority. It considered crashes, wiped
disks, view changes and stray messages. It did not review the transport, the archive, salvage or the leadership policy.

## Findings

| Finding | Evidence | State |
|---|---|---|
| `ReplicaLog::adopt_prefix` cleared a pending rollback index when a streamed page replaced obsolete entries. If the same poll had replaced and committed an earlier entry, the executor kept the speculative execution of the old entry and made it final. That replica's state would diverge | `PageThatReplacesEntriesKeepsAnEarlierRollbackIndex` got index 2 instead of 1. No scenario reaches it: it needs the replacement, its commit and a contradicting page of a later view in one poll | Fixed. A checkpoint's adoption takes the index itself, so the line is deleted |
| A pipelined read can get `TIMEOUT` without a failover. The stream table and the reply cache measure completeness in positions, which reads do not advance. After 8 MiB of read replies without a write, neither can show that a displacing stream's read is new | In `StreamTest`: 132,000 `LOG.TAIL` on one stream, then `LOG.APPEND` and `LOG.TAIL` on another in the same slot, give `1 ok` and `TIMEOUT` | That case is fixed ([pipelining.md](pipelining.md)). A complete fix needs a log index in the batch header |
| A `Bookmark` counts discarded logs and repeated chunks in 8 bits each, without an overflow check. After 256 of either, lookups by log index can miss stored entries | Reading only | Open. Pages are verified, so a miss returns no wrong entry |

## Suspicions that reading refuted

| Suspicion | Why it is safe |
|---|---|
| A responder counts the acknowledgement of a replica that was wiped since | The leader had the entry first, and a recovery copies the leader's whole log |
| A rebuild from one designated member adds an entry before a fast commit | That member's hash matched the leader's, or its sync point covers the entry |
| A group exceeds the payload limit of the followers | Decoding rejects a forwarded batch above 1 KiB |
| The leader trims a group before it has collected the results | It trims only final entries, and collects earlier in the same poll |
| A checkpoint that is rebuilt from the history loses the stream table | It keeps the old manifest and replaces only the files |
| A transferred checkpoint releases log segments that the history then refers to | Staging forbids references through its position |
| A checkpoint is published before its index records are flushed | The checkpointer waits for `StoredLog::get_durable_index` |
| A commit request overtakes a rollback, or an adoption finds its checkpoint dropped | One queue carries the rollback first. The engine drops an offered checkpoint only once commits have reached it, which the server handles |

## Edits to earlier tests

| Test | Verdict |
|---|---|
| `S13` | As strict: the edit keeps the disk full, and the timeouts are the same |
| `S16` | The limits are the same, with a new bound on the lag. Each seed covers one way to catch up |
| `CatchUpScenario` | As strict in sum: 30,000 accounts run again. `dedup.run_retained` is asserted only at 34,000, a count chosen to avoid a merge |
| `FollowerWithAFullBacklog...` | **Weaker.** A catch-up from disk also marks a follower as far behind, so all congestion scenarios passed with the backlog's condition deleted. `FollowerWithAFullBacklogIsSentNoBatches` now fails then |
| `WalFloorCoversRetiredEntries` | As strict: it checks the same seven floors, for trimmed entries |
| `DamagedCheckpointOpensEmpty` | Stricter: the same damage must now be repaired |
| `SoleReplicaKeepsADamagedCheckpoint` | As strict: it damages both copies of the manifest |
| `DamagedRunIsFatalWithoutPeers`, `KeepsServingWhilePeersAreUnreachable` | Stricter: the same faults must end with an intact checkpoint. The first no longer covers a fatal error |
| `test_execution_thread.py` | As strict, and it also runs on 2 cores |
| `sender_thread_test.cc` | **Weaker.** Its class is gone. `CommunicatesWhileItsThreadsAreSuspended` sends only after the takeover, so it does not check that jobs queued earlier are sent once and in order. The protocol tolerates loss and duplicates |
| `RejectsEveryModifiedOrTruncatedDatagram` | As strict. The sender is now a proxy, and the exact count follows a wait |
| `probe_exemptions.h` | As strict for every earlier probe. Six new probes are required only from 10,000 seeds on, and a scenario asserts the seventh |
| `write-follows-read-in-batch` | Its rule is gone. With its successor `repeated-read-sees-later-write` applied, two unit tests and all three seeds of a scenario fail |

## Second review: renewal, log branches and slow followers

A model that wrote none of the code read the changes from a204583 to 76cc90c. It found no schedule with at most f faults that
loses, repeats or reorders a command.

| Finding | Evidence | State |
|---|---|---|
| `is_past_renewal` compares only the commit point. An abandoned disk with acknowledged entries beyond the renewal point, but no commit marker for any, joins the renewed log and drops them | Snapshot 3 idle replicas, append 5 entries, kill all at once, resume from the snapshots, return one original disk. It joined in 3 of 3 runs. With 20 or 300 ms before the kill, it stopped in 4 of 4 | Documented. Such a disk looks like one with an uncommitted suffix after a move of a crashed cluster, which must join |
| `find_served_sibling` needs a majority under the sibling's ID. If a leader crashes with a final ID that nobody has learned, and the other two finalize another, that leader and one of them cannot form a majority | Reading only | Open, a known fault |
| In an upgrade, each replica defers to a restarting peer with a lower index, even if that peer reaches too few replicas to draw an ID. A partial partition can so block a connected majority | Reading only | Open, a known fault |

These passed on real processes: three restores of the same snapshots with an archive and trimming, from this version and from
0.1.0, followed by a backup, a disk replacement and `verify`; and an upgrade without one replica, followed by a move of all three.

| Changed test | Verdict |
|---|---|
| `test_lost_objects_are_named...` | **Weaker.** An empty archive stops uploads, so no trim need become due. `test_trim_is_attempted_and_refused...` now requires the refusal on every replica, and fails with `log.archive_expires` set |
| The simulator's history damage check | **Weaker** in one respect: while one replica recovers from an interrupted discard, damage on every replica was excluded. The exception now covers only that replica. Stricter in another: a fault that damaged no file no longer disables the check |
| `test_background_kills.py` | Stricter in sum: over 40 chosen steps and `verify`, instead of 9 kills. It no longer requires a kill within a partly written large merge output |
| `UnmountedArchiveDirectory...` | Stricter: an empty directory no longer permits a trim |
| `test_expired_and_frozen...` | As strict. It sets `log.archive_expires`, and the lost-object tests cover the default |
| Two `verify` polling loops | As strict: they still require the same positions |
| `ReplicaNamesAPeerOfMessageVersion4` | Its replacement covers proxies too, on real processes. It does not check that the report expires |
| `is_still_damaged` | Stricter: harmless damage no longer prevents further faults |
| `limit_test_rate` | As strict: the same conditions and timeouts |
| Write bandwidth in `seed_run.cc`, `check_reply_time` | Stricter. The new random draws change every seed's schedule, so an earlier failing seed no longer tests its fix |
| `congestion_scenarios.cc` | As strict: a shared helper with the same timeouts |
| `test_proxy_threads.py` | As strict: the same assertions, with 700 clients to reach the new threshold |
| `MovedCluster...`, `test_copies_of_all_directories...` | Stricter: the same faults and balance, and a new ID. The scenario now reads only after convergence; `MovesAfterCrashesUnderLoad...` covers the time before |
| `test_log_identity.py`, `test_foreign_history.py`, `test_salvage.py`, `test_memory_limit.py`, `RepliesToAnEarlierRecovery...` | As strict or stricter |
| `dedup_index_test.cc` | Three fault tests use options that still merge in the first tier, and two new ones cover moves. Two cost bounds are **looser**: 35 files instead of 25, and 35 filter updates instead of 11 |
| `loop_placement_test.cc`, `flow_controller_test.cc` | As strict: exact values of new constants |
| `.ci/run`, `scripts` | The same stages, and a failed background stage fails the run. No specification, probe exemption or earlier seeded bug changed |
