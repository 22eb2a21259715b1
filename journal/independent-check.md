# Independent check of the promises

The load generator, its checker and the cluster tests were written beside the product, so they could
share a misreading of the interface with it. `tests/audit` was written by a model that had written
none of the product, from the interface and the manual alone, without reading `src/bench`,
`src/check` or the helpers of `tests/cluster`. (An excerpt of `src/check` was read at the end, to
explain finding 3.)

## The promises

"Record" is the check of recorded traffic under random faults. "Test" is a test in `tests/audit`.
"Once" is a manual run with the same client.

| Promise | Checked by |
|---|---|
| An acknowledged command survives 2 of 5 replicas crashing, losing, reverting or damaging their disks, or being cut off | Record; finding 1 |
| `kill -9` of everything loses nothing and needs no operator, in both durability modes | Record, test |
| A power loss on all replicas loses nothing | Record, on separate machines |
| A replacement that is `normal` counts as complete, also after aborted recoveries, and has the whole log | Record, on separate machines |
| One linearizable order, for all five reads | Record |
| Dense positions; none for retries, reads and errors | Record, test |
| An ID takes effect once; a retry gets the original reply, also in flight and through another proxy | Record |
| `IDCONFLICT` exactly for a different parsed command, the memo included | Record, test |
| `REQUEST.CANCEL` settles an outcome | Record |
| No ID is forgotten inside `dedup.retention_commands` or while its hold is open | Record, with windows of 1 to 200,000 |
| Connection order | Record, test; finding 3 |
| Every error except `TIMEOUT` has no effect | Record |
| Each ledger status, its precedence and its values | Record |
| `LOG.READ`: canonical form, empty only past the tail, `BLOCK`, `WITHTIME`, archived entries | Record, test |
| A connected majority commits, through every connected proxy; clocks and delays only add latency | Record |
| Too few complete disks: refusal with a reason, until the loss is accepted | Test |
| `TRIMMED` names the oldest position; trimming forgets no ID | Test |
| `NOSPACE` spares reads and retries | Test |
| Limits, malformed commands, broken framing, connection commands, in RESP2 and RESP3 | Test |
| `cluster start`, `start-node` and `stop`; names, zones, ports and kept settings; the fields of `status` | Test; once with relative, quoted and moved directories |
| `fault`: replacement, `heal` against `clear`, nodes that are down or start later, refusal without the flag | Test |
| `status` within 2 s with every node paused | Once: 1.22 s |
| The fast path by default; the slow path under loss and with two replicas dead | Test; finding 2 |
| A restore keeps positions, replies and entries, and changes `cluster_id` | Once, from a backup under load |
| `NOAUTH`, `WRONGPASS`, `NOPERM`; no ID or password in the logs | Once |

Not checked here, only by the other tests: TLS, encryption between nodes, key rotation, S3, failed
and stalled flushes, a disk that really fills, eviction of slow clients, the admission limit, the bounds
on memory, the refusal of another state machine's directory, packaging, monitoring, and every performance
figure from one machine.

## The checker

A general linearizability search is unnecessary, because the log gives the order of the writes. Each
reply becomes the intervals of tails at which it is right. A null from `REQUEST.GET`, an `IDCONFLICT`,
an empty `LOG.READ` and a deduplication window all fit that one form. Taking the lowest feasible tail
for each attempt, in send order, is then enough. Each entry also needs an attempt of its own, which
catches a batch that executes twice even where the window permits a second entry.

It reports all 34 errors that `test_checker.py` injects, and a real rollback of a cluster's only disk.
Seven of the seeded bugs in `tests/mutations` were built and run for 30 s each:

| Seeded bug | Result |
|---|---|
| `write-follows-read-in-batch` | 60 violations |
| `dedup-window-ends-at-tail` | 31 |
| `restart-truncates-to-sync-point` | 7 |
| `duplicate-answered-early` | 3 |
| `last-normal-view-ignored` | Missed. With the fault `stale_minority`, added for it, two of three runs lost progress |
| `rebuild-needs-a-majority` | Missed, also with the fault `unsynced_commits`, added for it |
| `leader-resumes-after-restart` | Missed |

So a few dozen faults on real processes are weak evidence about rare view-change interleavings. The
simulator catches all seven, and remains the evidence for those.

## Results

Each run had 25 or 35 s of faults, and drew the durability, the ordering, and small or default
windows, checkpoints, log memory and timeouts. Runs without `cidrel bench` also drew 1, 3, 5 or 7
replicas and an archive. File damage and the two faults above joined partway through the first two rows.

| Runs | Count | Faults | Recorded attempts | Log entries | Violations |
|---|---|---|---|---|---|
| Successive commits; audit clients alone | 33 | 901 | 5,966,544 | 2,564,651 | 0 |
| The same with `cidrel bench` offering 150,000/s | 22 | 284 | 3,777,623 | 69,331,311 | 0 |
| Commit 6185c7d, after the last fix; alone | 7 | 191 | 1,442,464 | 632,718 | 0 |
| The same with 150,000/s (3 runs) or 300,000/s (2) | 5 | 75 | 926,222 | 13,821,956 | 0 |

The machine's load average was 90 to 160 for most of this, so the offered rate was rarely reached.
The commit rate passed 100,000/s in 18% of the sampled seconds of the second row, and in 46% of those
of the two runs at 300,000/s. A sample of the metrics showed the execution thread in use. No run
sustained 300,000/s.

One run on separate machines (5 replicas in 3 zones, 40 proxies, no other load) had a power loss on
the leader, a zone cut off for 7 s and a power loss on all five: 149,940 attempts, no violation.
The tests also passed with ThreadSanitizer, and with AddressSanitizer on 2 cores, on binaries from
before the first fix and without that fix's test.

## Findings

1. **Replacing each disk in turn lost log entries.** A replaced replica reported `state: normal` and
   the current `commit_position` while it still copied old entries. Only the extra field `ready`
   said otherwise. Wiping two, two and one replica of a 600 MB log, each time after all were
   `normal`, left 7,633 of 10,000 entries missing on the most complete replica. Balances and request
   IDs survived. The random runs missed it because they waited for `ready`, as the manual said; it
   came from reading the manual against the interface's fields. `state` is now `recovering` while
   any entry is missing, and the new test fails without that. Separately, a transfer now
   [fetches the history first](state-transfer.md).
2. **One sequential client switched the fast path off.** Above 1,500 batches/s, `ordering = "auto"`
   compared both modes and chose the leader's order: five of six rounds of 1,000 commands after a
   fault was cleared had under 8% fast commits. Trials now need 12,000 batches/s, and the same rounds have over 98%.
3. **A batch's second copy can answer an expired ID with another client's reuse of it.** Three
   simulator seeds (30431, 33123, 75998) show it, and this check's runs did not. A pipeline holds a
   retry of an old ID and then new writes. The first copy executes the new writes, another client
   executes the expired ID again, and the second copy answers the retry with that later position.
   The effects are right, but the positions on that connection descend. A record now
   [names the expired record that it replaces](dedup-window.md#what-i-got-wrong), and such a retry
   gets `TIMEOUT`.

Wrong guesses:

- A stall of 4.8 s after a restart looked like a protocol fault. It was replay at the minimum
  `log.segment_bytes`, where execution waits for the flush of each 64 KiB segment.
- A constant clock skew of up to 5 ms was expected to force the slow path. Cluster time corrects it,
  and 85 to 99% of the commits stayed fast.

An empty replica took up to 55 s to become ready under heavy load on the oversubscribed machine. That
was before transfers sent history as compressed blocks.

## Review of the changes to the tests

A model that wrote none of commits e3e5cad to d9bef78 read every change to existing tests, the fault
runner, the formal model, CI and the benchmark profiles in that range. The counts are from simulator
seeds run with added output: 3,000 seeds, all of which passed.

| Change | Verdict | Reason |
|---|---|---|
| Clients back off while only a majority is healthy (5d8e736) | **Loosened** | Seed 28592 had failed with fast disks, so "no system could pass" did not apply to it, and its remedy was another workload. Slow disks came back, but no seed demanded progress from a bare majority whose clients retry at once. The 3,000 seeds ran in that earlier form. |
| The load pauses after 0.5 s of catch-up (344d28e) | **Loosened**, and replaced | It would have hidden the late adoption that 8025993 fixed. |
| The load pauses when transfer rounds are outrun (cf3fe9b, 5dbdc70) | As strict as e3e5cad | Only seeds with the new 16 KiB of catch-up memory may pause, and 2 of the 3,000 did. The other half keeps the old demand. The trigger is the product's own probes, though, so in the first half a bug that delays rounds excuses itself. The count of adoptions was also summed over all replicas. |
| A replica below its highest incarnation counts as incomplete (2c35360) | **A narrower promise** | The failing run obeyed promise 1 as written, and ended in an outage that needs `cidrel accept-loss`. No safety check changed, and 1 of the 3,000 seeds ended with a replica still counted so. It is a known fault, listed in the guarantees. |
| `LongLogScenario` uses the default collision prefix | As strict | That keeps its precondition, an exact count of outstanding writes. Random seeds keep the short prefixes. |
| The million-command tests pace their load instead of raising `wal.buffer_bytes` | Stricter | They use the default, find every command in the log, and run in CI. As before, they avoid a full buffer. |
| The seed timeout, probe exemptions, aborted recoveries, the prefix of a damaged file, unit tests, the fault runner, the formal model, CI | As strict, or stricter | No assertion was lost. No seeded bug affects only the threshold for more than a majority of logs. |
| `throughput` and `overload` use 4 proxies and sleeping workers | Same load | The rate, the commands and the nodes' settings are unchanged. |
| `soak` keeps 10 million IDs instead of 50 million, and creates its accounts first | Easier | It is no fault test, but its results do not compare with earlier ones. |

Commit d39659f answered these findings, and was reviewed too. Half of the seeds again have fast disks
and no backoff, adoptions are counted for each lagging replica, a run with `--require-coverage` fails if
over 1% of its seeds pause their load, and a seeded bug raises the threshold only beyond a majority. The
simulator is therefore as strict as at e3e5cad, apart from the narrower promise. The overload of seed
28592 has no fix in the product.

The same review read six mechanisms for safety, without running them:

| Mechanism | Why it holds |
|---|---|
| The rebuild threshold grows with the logs | At most n minus a fast quorum of any set of logs lack a fast-committed entry, as the rule for a majority already assumed. |
| Withheld results of forwarded batches | The poll that finds an entry committed and executed sends its result before it retires entries. The end of a role clears the rest. |
| Deferred retries | A collision depends only on the log and the batch's threshold, so it also holds for a second copy. Only a connection's last command is deferred, and it keeps its first known position. |
| The position of a replaced record | Every replica resolves that record before it executes the write, and keeps it while it is above the floor. |
| Incremental adoption | The table's hash is compared with the manifest's, and a retained run has the manifest's digest. |
| Recycled history segments | The old name is durably gone before the first write, and the new one appears after truncation and a sync. A file with a reader or another link is not reused. |

It found one fault, by reading. The batch format had become version 2 and the data directory's version
had not changed. A directory of the earlier build with no deduplication run would have been opened, and
the acknowledged batches in its write-ahead log skipped as malformed. The identity file is now version
2, and so are the messages, whose fields had changed too.

## The check repeated at full load, on separate machines

A model that wrote none of the product or the audit ran `python3 -m tests.audit remote`, unchanged,
against commit 3e387b0. There were 26 virtual machines in three zones, like those of
[separate-machines.md](separate-machines.md): 5 replicas, 20 machines with two proxies and a
`cidrel bench` of 1,000 connections each, and one with the audit's 48 clients. That one reached every
proxy, also those of a zone that was cut off. Each run had a new cluster, and is a single run.

The rates are the generators' commands per second, of which about 80% are writes. They are averages that
include the outages, since a generator sends its backlog afterwards. "Two" is the leader and the other
replica of its zone. A power loss also cleared `/dev/shm`, and the replica was started 1 to 4 s later.

| Run | Settings | Faults | Seconds | Offered | Committed | Attempts | Log entries | Violations |
|---|---|---|---|---|---|---|---|---|
| 1 | Defaults | Power loss on a follower, on two, and on all five | 42 | 300,000 | 299,875 | 334,375 | 10,084,202 | 0 |
| 2 | Defaults | Power loss on the leader; the leader's zone cut off for 14 s; the next leader's zone cut off in one direction for 3 s | 52 | 300,000 | 279,318 | 217,962 | 12,384,558 | 0 |
| 3 | Defaults | The leader's machine destroyed and replaced; after the load, power loss on the leader | 85 | 300,000 | 300,028 | 670,181 | 20,488,429 | 0 |
| 4 | Defaults | The leader's machine destroyed and replaced; the replacement leads during a power loss on two followers; power loss on all five | 108 | 100,000 | 99,992 | 1,011,418 | 8,980,271 | 0 |
| 5 | A window of 200,000 IDs, `log.retention_bytes` of 1.5 GB | Power loss on the leader, on two, and on all five | Last 32 of 76 | 300,000 | 298,108 | 206,753 | 7,703,178 | 0, see below |
| 6 | `memory` | `SIGKILL` for all five; power loss on the leader and on two; the leader's zone cut off for 5 s | 60 | 300,000 | 300,042 | 511,638 | 14,437,099 | 0 |
| 7 | `memory` | Power loss on all five, then `accept-loss` | 24 | 300,000 | 299,829 | 113,701 | 5,728,043 | 0 |
| 8 | Forced forwarding, a window of 100,000 IDs | Power loss on the leader, on two, and on all five; the leader's zone cut off for 6 s | 48 | 60,000 | 60,013 | 446,385 | 2,490,787 | 0 |
| 9 | Forced forwarding, `memory`, 32 MiB of log memory | As in run 6 | 58 | 60,000 | 60,032 | 543,641 | 2,978,742 | 0 |
| 10 | `ordering = "deadline"`; 20% of the commits were fast | At random: 13 zone cuts of 1 s, and power loss 9 times on a zone's two replicas and twice on all five | 110 | 30,000 | 29,992 | 820,914 | 2,945,842 | 0 |

Forced forwarding is `ordering = "leader"` with `protocol.forwarding_round_trip_us = 100000`. After every
run, all replicas were `normal`, with one position and one state hash.

The audit itself failed run 5, with 150 reports. It does not support trimming, and its clients read
random old positions. All 150 were `TRIMMED` replies to a `LOG.READ` of a position from before the
record's start. Without those attempts, the same checker found nothing.

| Promise in [guarantees.md](../docs/guarantees.md) | Evidence |
|---|---|
| 1, 3, 4, 5, 6 | Every record |
| 2 | Runs 6 and 9, for the replicas' processes. No proxy was killed |
| 7 | The replicas' commit positions, sampled every second; see finding 5. With a zone cut off, the other zones' share of the load went on committing |
| 8 | Runs 1, 4, 5, 8 and 10. The longest gaps were 2.6 to 4.2 s, of which about 1 s passed before the restart |
| 9 | Run 7: every replica refused and said why, and nothing committed until `accept-loss`. Loss was permitted, but the record shows none |
| 10 | The runs without a limit: the log was dense, and a retry after 20 million writes got its original reply |
| 11, 12 | Not checked |

| Mechanism | Evidence that the runs reached it |
|---|---|
| Forwarding | In runs 8 and 9 the leader sent five times the bytes that it received |
| Retries of old IDs | 157,185 replies to writes named a position over 1.5 million entries back. The proxies counted 33,651 deferrals, none of them in the two runs with a window |
| Reuse of expired IDs | 51,592 IDs have several entries, in runs 5 and 8. The second copy of finding 3 is not known to have occurred |
| Handover from a slow leader | 5 happened by themselves. One made the first fault of run 1 miss the leader |
| State transfer | 9 adoptions, in runs 2, 3, 4, 5 and 9. The logs do not say whether one was incremental |
| Segment recycling | Three replicas had a spare segment after run 5, whose trimming began before the record |
| The view-change rule | Over 40 views were started, but only 6 in run 10, the only one with many fast commits. The simulator remains the evidence |

Further findings, neither a violation:

4. **A replacement did not catch up during 37 s at 300,000/s.** In run 3 it started 11.7 million entries
   behind and took 82 s, the last 45 of them beside the audit's reading of the log and one power loss
   instead of the load. Its first checkpoint took 11 s, at 67 MB/s; one idle TCP connection carried
   104 MB/s there. The history then came at 37 MB/s, over 22 sampled seconds, which is also the rate at
   which it grew. So on this network the transfer might never have ended under that load. In that phase
   `transfer_missing_bytes` is 0 and `history_staged_bytes` shows the progress; the runbook now says so.
   At 100,000/s, in run 4, a transfer of 4 million entries took 17 s.
5. **A second zone failure 13 s after the first had ended stopped the commits.** In run 2, the two
   replicas that had been cut off for 14 s were still catching up when another zone was cut off, and
   nothing committed until that ended 3 s later. They adopted a checkpoint 37 and 50 s after their own
   zone's return. The guarantees exclude a short failover with lagging followers.

Not checked:

- The generators' own replies. The audit reads the whole log for density, but models only its own entries.
- Torn writes and a disk's volatile cache. This power loss drops unsynced buffered writes, but keeps
  direct writes and whole blocks, so it says little about a missing flush of the write-ahead log.
- Forwarding above 60,000/s, a proxy's crash, clock errors, added delay between zones, an archive, TLS,
  full or damaged disks, and any run over two minutes.

## Review of the design, and of the last fixes

A model that wrote none of the product read commits 3645a21 to 9c4cbad: all changes to `src/protocol`,
`src/dedup`, `src/history`, `src/storage`, `src/proxy`, `src/net`, `src/disk` and the simulator, and the checker's join,
but not the Spin model or the benchmarks. It found no safety fault. That is a result of reading only.

| Change to an existing test or check | Verdict | Reason |
|---|---|---|
| A normal replica counts as complete again, whatever its incarnation | Stricter | The narrower promise above is withdrawn, and a new invariant checks the incarnation. |
| The probe `protocol.incarnation_superseded` is removed | As strict | Random faults can no longer reach it. A scenario reaches the branch and asserts its effect. |
| Half of the simulated clients close with a FIN | Stricter | The rest still reset. |
| The streaming checker parses on other threads | As strict | Each comparison remains. A malformed page now ends the run with an error instead of a violation. |
| The lagging-follower scenario accepts any current follower as the successor | Weaker in form, and replaced | See below. |

That scenario passed with the rule that it names removed, and the successor was then replica 2 in
both seeds, so its earlier form would have passed too. The lagging follower received no batch, and so did not
suspect the leader in time to be a candidate. It now receives batches again before the crash, and one of its two seeds fails
without the rule.

Dead code was sought in an unoptimized build with one section for each function, by listing the symbols that no
relocation names. Inline functions came from one further file that included every header. Three functions
were unused. That file also failed to compile: `history` and `node` each defined `cidrel::HttpResponse`,
which had gone unnoticed because the two layouts were equal.

The configuration and the key ring were written again in 39 forms that editors and people produce. Each was
read correctly, or rejected with its cause. Reading the other text inputs showed one silent error:
`cidrel hash-password` hashed the CR of a line that ended with CR LF.

## Following the manual from a clean clone

The README and the manual were followed on 2 cores: the quick start, the demo, the client examples, key rotation,
the runbooks for lost disks and an accepted loss, backup and restore from each kind of source, TLS and users, and
the packages. `scripts/test` then passed in 6 minutes after the build, with 5 skips that `docs/testing.md` lists.
The package was extracted and run as an unprivileged user, not installed, so systemd was not exercised.

| Finding | Change |
|---|---|
| `cidrel` served the data directory of the key-value example. Only a manifest named the state machine, and there was no checkpoint yet. The replay skipped both acknowledged writes as malformed, and a new write got position 1 again. | A replica records the name in the file `state-machine` at its first start. A field in `identity` would have changed that format and the simulated path. |
| `config check` accepted a malformed password hash, missing TLS files and a bad archive URL. | `--name NODE` runs that node's start-up checks. It is not the default, because the files may exist only on that node's host. |
| A misspelled subcommand was reported only as a missing one. | The error names the argument. |
| `scripts/bench-series` exited with 0 after a run without a result. | It exits with 1, also after a violation. |

Nodes still do not compare their state machines with each other, so the new file does not protect an empty
directory on which the wrong program is started.

## Review of commits 3645a21 to af4d2ff

A model that wrote none of these commits read the following changes, and found no fault in the product.

| Change | Why it holds |
|---|---|
| The choice of incarnations | A higher report restarts step 1 with a new nonce, before any replies are counted. An adopted incarnation never votes. One that an aborted recovery took can be taken again only if f+1 peers had not recorded it, and then it never voted either. |
| The admission limit | It changes only which connection is served next, so each connection keeps its order. A command that it delays has not been submitted, so `OVERLOADED` is true. |
| Fewer resends and fetches | Each timeout still sends a probe or the last keys, whose answer starts the repetition. |
| Parallel history staging | The streams' ranges are disjoint, a plan waits until the previous attempt's streams have published their segments, and a discard waits for all streams. |
| Prefetched checkpoint chunks | They pass through the same verification of the file's digest. |
| The takeover of sends | One atomic exchange gives each job to one thread, and no slot is reused until the sender thread has passed it. |
| Reserved lookups of request IDs | Before a recent table is released, every outcome or search whose key collides with a recent record is dropped, reserved or not. |
| The faster streaming check | Every comparison is kept. Its index returns the same observations for each position as the heap did, and reports the rest as lost writes. It now reads the log up to `LOG.TAIL` instead of up to an empty page. |

The simulator is stricter: the narrower promise about incarnations has become an invariant. The model of
incarnations does not show that stray recovery replies must be discarded. Its seeded bug for that was removed
together with a repair of the model, and our runs with 3 and 2 faults did not end within 100 s, with or without
the rule. `LaggingFollowerDoesNotBecomeTheCandidate` accepts any current follower now, but has gained a
precondition without which it passed with its rule removed.

The bounds of `OverloadScenario` had been set after measuring, and three were then loosened. So we ran six seeds
of each scenario with and without the fixes:

| Measure | Without | With | Bound | Verdict |
|---|---|---|---|---|
| Replies in 2 s after an outage, with clients' timeouts | 0, once 1,036 | 2,440 to 2,765 | Over 1,500 | Discriminates |
| The same with the proxy's timeouts | 1,242 to 1,825 | 2,274 to 2,481 | Over 1,500 | Catches 3 of 6 seeds, one of the two committed ones among them |
| Replies in the next second, in both | 0 to 1,566 | 1,347 to 1,518 | Over 1,000 | Lowered without need; 1,200 again |
| Bytes submitted by starved proxies | 10 to 21 MB | 4.1 to 5.7 MB | 4.2 to 7.9 MB | Discriminates |
| Fetched by two lagging followers, in gaps | 2.26 to 2.50 | 2.01 to 2.09 | Under 2.5 | Too loose; now 2.25 |
| Their outage | 656 to 883 ms | 478 to 623 ms | 645 to 755 ms | Catches 3 of 6 seeds. It was raised by two thirds, since the fixed code missed the first bound |

## The check of commit af4d2ff

The machines, the load of 300,000/s and the method are those of the previous check on separate machines. Each
row is a single run on a new cluster, with the defaults except in run 7. The gap is the median generator's longest.

| Run | Faults | Seconds | Committed | Gap | Attempts | Log entries | Violations |
|---|---|---|---|---|---|---|---|
| 1 | Power loss on the leader, on the next leader and the other replica of its zone, and on all five | 60 | 300,001 | 2.9 s | 596,576 | 14,481,929 | 0 |
| 2 | The leader's machine destroyed and replaced | 130 | 299,932 | 144 ms | 1,189,820 | 31,454,743 | 0 |
| 3 | A follower's machine destroyed and replaced. Only the last 45 s, after its catch-up, were recorded | 280 | 300,012 | 107 ms | 433,166 | 10,875,312 | 0 |
| 4 | A follower's disk emptied, and two power losses during its transfer. As soon as it was ready, the disks of the leader and of another follower emptied | 80 | 299,886 | 3.8 s | 389,303 | 19,185,480 | 0 |
| 5 | The leader's zone cut off for 14 s; 13 s later, the next leader's zone cut off in one direction for 3 s | 70 | 298,953 | 3.1 s | 559,617 | 16,818,037 | 0 |
| 6 | Three times: two followers paused for 3 s, and the leader killed 1 s later | 60 | 299,971 | 1.1 s | 700,696 | 14,548,929 | 0 |
| 7 | With `memory`: `SIGKILL` for all five; power loss on the leader and the other replica of its zone; power loss on two proxies and their generator | 50 | 285,011, by the other 19 | 1.9 s | 619,538 | 11,972,920 | 0 |

After every run, all replicas were `normal`, with one position and one state hash, and none had needed an operator.

- Finding 4 is fixed as far as the transfer goes: [both ended under load](separate-machines.md#repeated-on-commit-af4d2ff).
  In run 4, two replacements that shared one source finished only 26 and 37 s after the load, which had lasted
  for 27 s of their transfers.
- Finding 5 remains. In run 5, nothing committed during the second cut. In run 4, the replacement was ready
  but 90,000 batches behind when the majority needed it, which cost 3.8 s.
- Run 4's recoveries were aborted during the transfer, after the choice of the incarnation. Aborts within that
  choice remain covered only by the simulator and the model.

The limits of the previous check apply, except that a proxy lost power once. Forced forwarding, deadlines and
retention limits were not repeated.

## The check of commit b92fb47

Three changes followed af4d2ff. The same model read them, and found no fault.

| Change | Why it holds |
|---|---|
| A large result is sent alone, without the fields that change | The proxy only ever raises the sync points and the known position that the omitted fields would give, and takes evidence of a loss only from a reply with a policy. The result still carries its view, index and hash, and is no vote. |
| Smaller batches after a loss | Only the size at which a batch ends changes. Its minimum is 32 KiB, and a larger command is still taken. |
| Older commands go behind newer ones under the admission limit | Only the order between connections changes. Every connection in the ready list has a queued command whenever another is inserted. |
| `simulation.load_paused` need not fire | It counts a concession of the simulator, and is no branch of the product. Its upper bound of 1% of the seeds is unchanged, so nothing is weakened. |

Two runs on other machines, with the same load and method:

| Run | Faults | Seconds | Committed | Gap | Attempts | Log entries | Violations |
|---|---|---|---|---|---|---|---|
| 8 | As in run 1 | 50 | 299,891 | 3.3 s | 402,345 | 11,934,292 | 0 |
| 9 | 20% loss between the zones, each way, for 18 s | 60 | 297,247 | 0.7 s | 201,605 | 14,197,103 | 0 |

Both ended with all replicas `normal` and one state hash. In run 9, 46,000 to 105,000 writes a second committed during the
loss, of 240,000 offered. Proxies answered `OVERLOADED` 252,428 times and `TIMEOUT` 30,042 times, and the backlog had
drained 18 s after the loss ended. Two followers were still behind when the load ended, 17 s after that.

## The review of commit 8f30963

A model that did not write the change read it, and traced both seeds before and after it. Both failures were faults
of the test. In seed 39122, r0's segment of positions 196 to 204 was truncated to 0 bytes, and r2's disk was wiped
51 ms later, before the lagging r1 had copied them: two damaged disks of three, beyond promises 1 and 12. In seed
45825, byte 59 of r0's identity file was flipped twice, so the intact content was recorded as damage, and the wait for
a complete r0 never ended. The change weakens no checker, and both seeds pass; the truncation still happens, and is
repaired after 62 ms. It does leave a weakness of the product untested: r0 was `normal`, with no missing entries,
although `SegmentCatalog::load` had read the size 0. Only a read or the scrub, which begins at the start and runs at
16 MiB/s, finds a truncation, and an operator who waits for `normal` can replace the last intact copy meanwhile. A
size check in `load` would find an empty segment without further I/O, and a read of each trailer any truncation.
Neither is built. A reading of the product commits from 7d2fa77 to 8f30963 found no fault of correctness.

## Two further changes to fault tests

An independent reading found both at least as strict:

- 447e443 adds a fault to the simulator and removes a probe's exemption. The other faults get about 5% fewer draws. With 1 or 3 replicas
  the new fault does nothing but is counted, so counts of faults are slightly too high. The seeded bugs have not been run since.
- 53280ae gives the fault runner more load workers. The rate, the limits and the seeds of the faults are unchanged.

## The check of commits e4918c4 to 66803c6

A model that wrote none of the product read the changes since 379ec5a to the manual, `src/disk`, `src/os`, `src/storage`,
`src/history`, `src/wal`, `src/node`, `src/replica`, the deduplication runs and the failure detector. It did not read the
fetchers, the filters or the merge scheduler. A reused file's old name is durably gone before the first write, and its new name
appears after truncation and a sync. Without `/proc/thread-self/schedstat` or `getrusage`, a log message only shows zeros.

6. **A lost write to a reused file made retries execute twice.** A block's checksum covered only its payload and offset,
   and runs with equal record sizes have equal block offsets. So the previous content passed as valid, where a new
   file would have read as zeros. We copied 128 KiB of one run into another on a running leader: 12 of 1,600 retries got
   new positions, and the leader's state hash differed. With zeros instead, none did. Checksums now have a salt for each file (d166610), and the
   same copy is reported as damage, with no wrong reply.
7. **That fix made the previous layout look like damage.** It lengthened the trailer's checksummed extent. Started on
   directories of the previous build, the replicas dropped their checkpoints and asked for `cidrel accept-loss`. Since 35d5f15 the start
   fails with both versions in its error, and no file changes.

### Runs

The machines and the load of 300,000/s are those of the previous checks. `storage.disk_reserve_bytes` was 200 MB, because the
default would leave no room for spare files on these disks of 8 GiB. Each row is a single run on a new cluster. Run 1 used the unchanged audit.
Runs 2 to 6 used its clients and checker, while five further machines read the log during the load, before it was trimmed.
They then read all retained entries again, the generators' included, and found equal checksums. The 6,049 `TRIMMED`
replies that named a later position than the requested one were left out of the records.

| Run | Commit | Settings | Faults | Seconds | Committed | Gap | Attempts | Log entries | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 1 | d166610 | | Power loss on the leader, on two, and on all five | 70 | 298,771 | 3.3 s | 329,054 | 16,823,329 | 0 |
| 2 | 35d5f15 | Retention | Power loss on the leader, on two, and three times on all five | 210 | 299,998 | 4.5 s | 916,752 | 50,284,688 | 0 |
| 3 | 35d5f15 | Retention | The leader's zone cut off for 8 s. A follower paused for 3 s, 20% loss between the zones for 20 s, and meanwhile power loss on two other followers | 150 | 287,540 | 8.3 s | 289,936 | 34,245,935 | 0 |
| 4 | 35d5f15 | Retention | The leader's machine destroyed and replaced | 170 | 300,001 | 159 ms | 720,284 | 40,712,047 | 0 |
| 5 | 35d5f15 | `memory` | `SIGKILL` for all five; power loss on the leader, and on two | 70 | 244,372 | 17.9 s | 293,711 | 15,728,356 | 0 |
| 6 | 66803c6 | Retention | The leader's zone cut off for 5 s; power loss on the leader, on all five, and on two; the leader's machine destroyed and replaced | 200 | 299,955 | 2.9 s | 1,101,658 | 48,169,108 | 0 |

"Retention" is 10 million IDs and 1.5 GB of log, or 1.2 GB in run 6. After every run, all replicas were `normal` with one position
and one state hash, and `cidrel verify` accepted all five directories after a `SIGKILL`. At every power loss but one, which
interrupted a transfer, the replica had 7 to 73 spare checkpoint files. Up to 14 spare history segments existed too. These power
losses keep direct writes, so they could not have shown finding 6.

Finding 5 remains, and is the largest weakness seen:

- In run 5, a follower that had restarted 19 s earlier was still 3 million entries behind when two others lost power. Nothing
  committed during its transfer of 17 s.
- In run 3, commits waited about 8 s for the paused follower. A follower of the zone that had been cut off, on a host with much
  stolen CPU time, needed a second transfer 5 s after its first, lost power during that one, and was current only after the load.
- Transfers took 43 to 63 s. In run 4 the replacement was ready after 64 s, and still 1.2 million entries behind 55 s later.

On one machine, `cidrel bench` offered 300,000/s, and the audit's fault episodes were 3 s apart:

| Commit | Durability | Generator's connections and pipeline | Faults | Attempts | Log entries | Violations |
|---|---|---|---|---|---|---|
| 35d5f15 | `disk` | 64, 32 | 10 | 723,038 | 3,107,223 | 0 |
| 35d5f15 | `memory` | 64, 32 | 7 | 684,135 | 4,712,193 | 0 |
| 66803c6 | `disk` | 4,000, 4 | 6 | 195,682 | 5,218,190 | 0 |
| 66803c6 | `memory` | 4,000, 4 | 5 | 482,241 | 5,462,318 | 0 |

The first of these committed only 80,704/s. That looked like an overload that outlasts its outage. But `--bench-rate` uses 64
connections, and each write that follows a read costs its connection a round trip. On separate machines, 80 such connections
reached a fifth of the offered rate before any fault. The last two rows overrode that setting, and committed 300,000/s before
their first fault. They averaged 216,061/s over 27 s and 299,980/s over 20 s.

Three runs gave no verdict. One machine could not read the log as fast as it grew, and got `TRIMMED`. Two local runs reached
the script's timeout inside the checker, before their records were saved.

### Changes to tests

| Change | Verdict | Reason |
|---|---|---|
| `DetectsValidBlockFromAnotherFile` uses files with equal first blocks (d166610) | As strict | Only those still reach the digest's comparison. A new test covers different first blocks. |
| `LeadersDoNotResignInTurnWhileAllDisksAreSlow` allows no view change (66803c6) | Stricter | It allowed four. A leader whose disk stops still resigns, because its stall grows without bound. |
| After the faults, all replicas must be normal in one view (60227eb) | A stricter condition; the test was wrong | In seed 63200, r2 was normal in view 5 when the faults ended, and learned of view 6 only 8 ms later, so the wait ended at once. With 16 KiB of catch-up memory it then adopted a checkpoint every 10 ms and never caught up, which the guarantees exclude. Such seeds now get the existing pause of the load and the timeout of 20 s, which they had missed by accident. This one is normal within 3 ms of the pause. A follower that is cut off within one view can still end the wait early. |

### The manual

On 2 cores of a busy machine, with other ports, these worked: the quick start, `status`, `config check`, `reload`, `doctor`, `check`,
`verify`, the new metrics, and the repair of a truncated segment at a start. So did `dedup_benchmark` and the restart
measurement, at a small size. The example of `bench --history` found no violation, but exited with 1 because its generator fell behind.

## The check before release 0.2.0

A model that wrote none of the product ran the audit against three builds:

| Build | Source |
|---|---|
| A | Commit 6878d23 |
| B | After "Give resubmitted commands batches of their own" |
| C | After "Track 65,536 streams" |

There were 15 virtual machines of 8 AMD EPYC cores in three zones: 5 replicas, and 10 machines with 4 proxies and a
`cidrel bench` of 2,000 connections each. The MTU was 1,500. Traffic passed through tunnels that use the machines' cores,
so latencies are far above a real network's, and vary between runs and machines. The durability was `disk`, and
`log.retention_bytes` was set, so the history used reference segments. Each fault run is a single run on a new cluster.

The audit's 18 clients used all 40 proxies. Its checker was unchanged. With build C, the final read of the log parsed
only the audit's own entries, and checked each page's first and last position. A gap is a period in which one generator
got no reply.

### Latency without faults

One generator's p50/p99 in ms at 300,000 commands/s in all, for 6 s after 4 s of warm-up, in alternating runs:

| Build | This build | 0.1.0 | `quorum-floor`, pipeline of 16 |
|---|---|---|---|
| A | 713/failed, 14.5/41, 13.2/46 | 10.9/25, 10.9/23, 11.1/24 | 5.2/9.6, 5.2/10, 5.4/9.3 |
| B | 11.4/31, 11.9/32 | 9.0/20, 12.5/30 | |
| B, `network.send_offload = "off"` | 12.5/38, 13.8/229 | | |
| C | 8.5/17 | 9.3/25 | |

These runs found two faults:

1. **Reads got `TIMEOUT` without any fault** (A): 26,801 of about 60,000 on one machine. A resubmitted command lowered
   its batch's known position, and each command skipped in that batch inherited it, so it never advanced. After one power
   loss on the leader, the median stayed near or above a second. Build B fixed both.
2. **24% of all commands were skipped and logged again** (B, over 37 s with two failovers). At a latency of 10 ms,
   commands overlap on many of the 20,000 connections, and the stream table had 4,096 slots. Build C has 65,536.

### Recorded runs

| Run | Build | Commands/s | Faults | Attempts | Log entries | Violations of safety |
|---|---|---|---|---|---|---|
| 1 | A | 300,000 | None | 60,134 | 2,829,884 | 0 |
| 2 | A | 300,000 offered | Power loss on the leader, on its successor's zone, and on all five | 27,895 | 9,329,485 | 0 |
| 3 | B | 300,000 offered | The same | 114,732 | 12,964,282 | 0 |
| 4 | C | 300,000 | The same | 184,080 | 13,168,223 | 0 |
| 5 | C | 300,000 | An emptied disk, `reload`, two `transfer-leader`, the leader paused, the leader cut off in one direction, a zone cut off | 130,140 | 11,927,556 | 0 |
| 6 | C | 50,000 | Each kind of runs 4 and 5 | 176,217 | 2,053,703 | 0 |

Run 6 had `ordering = "leader"`, `protocol.forwarding_datagram_rate = 0`, a window of 200,000 IDs, 6 ms between zones,
and 0.1% loss between two of them. The metrics showed batch groups, and a responder in each zone. No command failed.

| [Promise](../docs/guarantees.md) | Result with build C |
|---|---|
| 1, 3 to 6, 8, and the replies of the client protocol | Held in runs 4 to 6 |
| 2, 10 | Held in the upgrades below |
| 7, commits with a majority | No gap reached 0.25 s at a proxy that reached a ready majority. In run 5, commits stopped for the whole of both partitions, 2 and 4 s, because the majority needed a replica that was catching up. After an outage of 3 to 4 s at full load, up to 0.8% of a generator's commands got `OVERLOADED` or `TIMEOUT` |
| A reply within the request timeout | Two `LOG.READ` at proxies that were cut off for 4 s had no reply after 7 s. The cause is not known |
| 13, a lagging replica is not `ready` | Held in the samples of `status` that were read |
| 13, it catches up under load | One replica did, at 108 MB/s. **Two did not**: after 5 s down, they were not ready for the remaining 28 s of load, which included the power loss on all five. Their last fetch averaged 45 MB/s each. An emptied replica was not ready until the load ended, 45 s later. The tunnels' own limit was not measured |
| 14 | Held for the message version; see below |
| 9, 11, 12, clock errors | Not checked |

After a power loss on all five, the first commit came 1.6 s after the last start in run 4, and 2.4 s after it at some
proxies. It took 1.5 s in run 6, and 4.0 s in run 3, where three replicas had lagged.

### Two slow disks

At 300,000 commands/s, with 1.8 GB of retention and a window of 10 million IDs, two followers' disks were limited to
60 MiB/s for 44 s. One second after the limit ended, `replica-0` lost power. With build C it was the leader. With build B
the leadership had moved, but the majority still needed one of the two.

| | Target | Build B | Build C |
|---|---|---|---|
| Longest gap | 2 s | 24.2 s | 5.7 s |
| Median of the generators' medians for each second, before and during the limit | +20% | 10.6 and 157 ms | 11.1 and 27.5 ms |
| `ready` while lagging | No | No | No |
| Checkpoints fetched | 0 | 0 | 0 |
| Mean rate of the catch-up, most of it under the limit | Three times the write rate | 50 MB/s | 54 and 42 MB/s |
| A replica's `write_bytes` at its retention limit | 85 MB/s | 101 to 175 MB/s | 82 to 92 MB/s, over 11 s |
| The same while the log grows | | 145 MB/s | 137 MB/s |

With build C, gaps of up to 0.8 s recurred for the remaining 8 s of load. Each generator had 150,000 to 310,000
replies of `OVERLOADED` or `TIMEOUT`. Build B's metrics suggest two causes of the slow catch-up. A limited follower wrote 35 MB/s
of log, 31 MB/s to fill new segments, and 16 MB/s of checkpoints. A peer read 511 MB/s for catch-up, while that follower
received 33 MB/s. With build B, one follower also fell behind before any fault, and logged `space_exhausted` on its 8 GiB disk
while it caught up.

The audit recorded the last 17 s of each run, and exited with 1. Its only reports, 7 and 5, were `TRIMMED` replies for
positions below the retention limit, which are correct but which the checker does not model.

### Upgrade from 0.1.0

On one machine, 0.1.0 served 10,000 commands/s and the audit's clients of that release, with 100 open holds, an archive,
a backup and six keys that are now removed. It was stopped or killed, in each durability mode. In two of those four runs,
old entries were only in the archive. The changelog's steps for removed keys, the proxy key and the key rotation followed. Then all replicas were killed,
and one disk was emptied. The clients ran throughout.

All four runs passed with build A and again with build C, where they had 592,652 attempts and 1,979,440 entries.
The old entries, holds and replies to retries were identical. Both backups, the archive and a data directory passed
`verify`. A restore of the old backup with the continued archive gave the cluster's log and state hash. Each removed key got
an error with its line and the remedy.

With build A, a replica or proxy of the other release was refused, in both directions, and its write had no effect.
The new `status` names a replica and both versions. For a proxy it says only that "its cluster_id, cluster key or version
differs". The logs name peers by address, and the first line has the address `:0`.

## The last check of release 0.2.0

A model that wrote none of the product checked commit 76cc90c. It found no wrong reply, and three faults of liveness.
Commit 0975436 addresses two of them, and got a shorter check.

The machines were again 5 replicas and 10 hosts of 4 proxies, with 8 cores each, behind tunnels that raise the median to
9 to 15 ms. The settings were `disk` durability, 2.5 GB of retained log on disks of 8 GiB, and a window of 10 million IDs. The
offered load was 300,000 commands/s over 20,000 connections. `status` was sampled each second.

The audit's clients and checker were unchanged. Because of the retention limit, a wrapper read the log during the run,
and removed the `TRIMMED` replies that named a later position than the requested one. Each such request was over 9 million
entries before the tail.

| Run | Commit | Seconds | MTU | Faults | Audit's attempts | Log entries | Violations of safety |
|---|---|---|---|---|---|---|---|
| 1 | 76cc90c | 370 | 1,500 | Power loss on the leader, its zone and all five; a pause; two partitions; two slow disks; `transfer-leader`; key rotation with `reload`; a move of all directories, and one of them emptied before service resumed | 735,340 | 66,676,974 | 0 |
| 2 | 76cc90c | 1,806 | 60,000 | 60 random ones | 6,020,644 in six records | 430,149,103 | 0 |
| 3 | 0975436 | 220 | 60,000 | A backup; an emptied disk; two slow disks; a stop of all with `chown -R`; power loss on all five, and on the leader's zone | 1,116,471 | 52,797,076 | 0 |

After each run, all five replicas had the same position and state hash.

### Thirty minutes of random faults

Run 2 had 7 power losses on all five replicas. The other faults hit one or two replicas for 2 to 13 s: 14 power losses, 7 kills,
6 pauses, 12 partitions, 7 periods of loss and delay, and 7 disk limits of 30 or 60 MiB/s. A fault did not wait for earlier
catch-ups to end.

Two generators ran `bench --check stream --tolerate-unavailability`, each at 150,000/s in bursts of 32. They checked
539,338,352 attempts, with no violation and none unverified. Real-time order between the two was not checked. At an MTU of
1,500 the check fell behind without any fault, with two generators and with three. At 60,000 it lagged with bursts of 4.

The commit rate was 297,769/s. Commands failed only during and after the power losses on all five: 4.0 million were
abandoned by the generators, 745,012 got `OVERLOADED`, 125,192 got `TIMEOUT`, and 692,411 lost their connection, with a client
timeout of 6 s. Once, such failures continued for 14 s after all replicas were ready. The cause is not known, and the
audit's clients saw none of them. Both generators marked their latencies invalid, with a p99 send lag of 1.1 and 1.9 ms.

Those seven gaps lasted 4.0 to 5.1 s, including 2 s until the start. Of the gaps elsewhere, two lasted 1.0 s, and the rest under 0.3 s. A replica
used at most 3.0 GiB of memory and 6.2 GiB of disk.

### Promises

| [Promise](../docs/guarantees.md) | Result |
|---|---|
| 1, 3 to 6, 8; the ledger's replies, dense positions, conflicts, cancellation and the log's canonical form | Held in runs 1 to 3 |
| 7, commits and replies within the timeout with a ready majority | **Broken by findings 1 and 2** in run 1. In runs 2 and 3, the audit got `TIMEOUT` only for commands sent as all replicas went down |
| 13, a lagging replica is not `ready` | **Broken by findings 2 and 3.** In run 3, no ready replica lagged by 300,000 commands |
| 13, it catches up under load | An emptied replica was ready after 17 s, 19 s into run 3. **A backlog of execution shrinks slowly:** from 7.4 to 4.6 million commands in 48 s in run 1, on a full disk. In run 3, a replica limited to 60 MiB/s for 25 s was not ready for the remaining 135 s of load, which included two restarts. In run 2, the longest such period was 93 s |
| A backup holds earlier writes | In run 3 it reached past the earlier tail, and passed `verify`. In run 1 the move interrupted it |
| A move loses nothing, and changes the `log_id` | Held in runs 1 and 3 |
| 2, 9 to 11; limits, errors, `status` and `fault` | The 97 tests of `tests/audit` passed with both commits, on one machine |
| 12, old disks, clock errors | Two local audits of 76cc90c passed, one for each durability, with 5,000 commands/s of added load, 105 faults drawn from all kinds and 1,323,973 attempts |
| 14 | Held for the message version |

### Findings

1. **`LOG.READ` timed out beside slow followers.** With two disks limited and three replicas ready, 19 reads got `TIMEOUT`,
   because proxies ranked the sources by round trip and not by lag. Run 3 had none under similar limits.
2. **A leader with a backlog was `ready`, and answered nothing for 15 s.** Its view began during the shutdown and completed
   after the move, with over 4.4 million commands to execute. Run 3 repeated the sequence, but a current replica won the election.
   So only a simulator scenario tests the fix.
3. **A slow leader handed over to a follower that was not ready,** about 500,000 commands behind, which caused one of the
   gaps of 1.0 s. In 0975436, `hand_over_if_slow` still tests `is_behind` and not `has_execution_backlog`.

Two smaller observations: with `log.retention_bytes = 1`, an archive got about 41,700 objects, nearly all of two entries. And without a majority,
some pipelined commands got their error after 10 s, or two timeouts. Later commands wait for a `LOG.READ`, which is the likely cause.

### Upgrade and operator mistakes

On one machine, 0.1.0 served 5,000 commands/s and its own audit's clients, with 100 open holds, a backup and two keys that are now removed. It was
stopped or killed, and upgraded by the changelog's steps. Then all replicas were killed and one disk was emptied. The variants
covered both durabilities, entries that were only in the archive, and two replicas that started late, the old leader among them.

Six runs passed with 76cc90c (631,519 attempts), and four with 0975436 (431,269). The old entries, holds and replies were
identical, and backups, archives and a data directory passed `verify`. One more run, which kept `log.retention_bytes = 1` after the
upgrade, exceeded its 150 s without a verdict. With both commits, a replica or proxy of the other release was refused in both
directions, its write had no effect, and `status` named the node and its version.

All 109 scripted operator mistakes passed with both commits.

| Change to a test | Verdict | Reason |
|---|---|---|
| Those scripts allow `accept-loss` to refuse because the cluster recovers without a loss | Acceptable | They still require readiness, and compare the same answers. Such a case no longer exercises `accept-loss` |
| History damage is excused only on the discarding replica (079e730) | Stricter | It adds a condition to the exclusion |

### Not checked

- Thirty minutes on 0975436, or at an MTU of 1,500. The generators' replies in runs 1 and 3.
- On separate machines: `memory` durability, an archive, TLS, clock errors, damaged files and a proxy's crash.
- A restore of the backups above, and upgrade steps 5, 6, 9 and 10.

## The fixes after 0.4.0

Models that wrote none of the code tested 3e2d9e11 on real processes, and then the fixes of their finds. `bugs/` has each find.

| Part | What ran | Finds |
|---|---|---|
| Core | 185 random runs with 7,247 fault steps, 227 power cuts and 6.9 million records. They lost, repeated and reordered nothing outside `accept-loss`. The history checker caught 14 of 15 planted violations. No run had the peak load | 14, mostly from reading the code. Three losses came from the fix for absent voters |
| Clients | 39 runs against a model, with 13 million entries, and no violation | 10, among them a retried debit that executed twice |
| Operator's tools | 110 random sequences of runbook steps with 3.8 million writes, and a roll forward, back and forward from 0.4.0 | 17, among them the loss of a whole ledger by one disk failure during a takeover |
| The fixes of those finds | Small clusters, one at a time | 21, of which 11 were caused by a fix |
