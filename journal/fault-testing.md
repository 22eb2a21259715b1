# Fault testing on real processes

The simulator has no sockets, threads, signals or real files, and its sizes are tiny.
`scripts/fault-runner` covers those, and was written apart from the code that it tests.

## Design

- **Rounds of one to four overlapping faults**, then a demand for progress. A failure then names a
  few lines of the schedule. The runner also demands progress *during* the faults whenever a majority
  is connected; that check found two of the bugs below.
- **The nodes are the runner's children**, so an exit by itself, or with a wrong status, is a failure.
- **The nodes inject clock and network faults themselves**, so a test needs no root. That takes `enable_faults`, which is off
  by default, because one `cidrel fault` command can then stop a cluster.
- **A replica must not call its disk incomplete** unless the runner changed that disk.
- A seed fixes each round's draws, but not the timing or the leader. That was enough: seed 100 failed
  in round 243 on two different builds.

## Findings

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| One proxy never committed in a partial partition | Its majority and the leader's shared one follower | A proxy also commits on the leader's commit point | `ProxyCommitsWithoutHearingTheLeadersMajority` |
| 6.5 million log entries were on no replica, after five disks were wiped in turn | A replica was ready before it had copied the old log, so the manual's procedure lost data | Readiness includes the log. Later, the log was fetched before the checkpoint is published | `test_replacing_every_disk_in_turn_keeps_the_log` |
| 1 million retries of old IDs caused 51 view changes and no commit | Prefetches queued a second of disk reads, and each leader took the wait for a stalled disk | Reads that complete count as progress; at most 512 prefetches wait | `RetriesThatWaitForSlowDiskReadsCauseNoViewChange` |
| No commit for 30 s with 20% loss and a 40 ms round trip | A lagging follower fetched 550 payloads a second | Requests of one datagram, a lookahead of 1,024, and fetched payloads stay in memory. Without the last, they expired, and it was slower than before | `FollowerCatchesUpOverASlowLossyLink`. The round then passed about 40 times, in at most 11.5 s |
| A simulator seed never committed | The leader's majority had a replica with a full disk, and only two replicas suspected the leader | A follower joins f suspecting peers after a second without a commit | `LeaderWhoseMajorityIncludesAStalledDiskIsReplaced` |
| The same with seven replicas | Only two were cut off, fewer than f, and the two healthy followers each waited for a third | Followers that are up to date count toward the f | `LeaderThatCannotCommitIsReplacedAlthoughFewerThanFReplicasAreCutOff` |
| A replica recovered again after `kill -9` | It was ready before the end of its recovery was durable | It is not ready until then | `RecoveredReplicaIsNotReadyBeforeItsLogIsDurable` |
| A congestion collapse | See [separate machines](separate-machines.md) | | `FollowersKeepThePayloadsOfRestampedBatches`. The limits on resends and probes have no test of their own |

## Long runs

Each had an 8-core virtual machine to itself, with 5 replicas, 3 proxies, the load and the checker.

| Build | Durability | Offered rate | Minutes | Faults | Attempts checked |
|---|---|---|---|---|---|
| Before the fixes | `memory` | 40,000/s | 30 | 849 | 69 million |
| | `memory` | 80,000/s | 30 | 710 | 141 million |
| | `disk` | 120,000/s | 30 | 614 | 203 million |
| After the first three | `disk` | 80,000/s | 25 | 234 | 116 million |
| | `disk` | 120,000/s | 27 | 185 | 187 million |
| | `memory` | 120,000/s | 26 | 220 | 178 million |
| With the first version of the fourth | `memory` | 40,000/s | 30 | 960 | 71 million |
| After the first five | `memory` | 80,000/s | 10 | 89 | 49 million |
| | `disk` | 80,000/s | 11 | 97 | 51 million |
| | `disk` | 80,000/s | 8 | 73 | 40 million |

Those passed. No run had a wrong reply, a crash or different state hashes. The others ended early:
six with a finding above, one on a full disk at 200,000/s, and five because the checker, which has a
low priority, fell behind the log's retention on a saturated machine. Use a rate that leaves it a core.

For a while the runner waited only for replicas to vote, and 300 s for readiness, because copying the
log took up to 114 s. That was a looser test, and was reverted. The three rows before the last one
used it. The last row has the strict limit, and a replica took up to 80 s to be ready. No 30-minute run
has been made with all the fixes.

A later run at 150,000/s ended with `TRIMMED` after two minutes. The likely
cause: each `LOG.READ` waits for a commit, latency was 0.4 to 2 s on the saturated machine, and one
connection read 25,000 entries a second. The checker now keeps 16 pages in flight. The next
run, beside several builds, checked 45 of 54 million entries without a violation, and then ended the
same way.

## One million outstanding commands

`tests/cluster/test_million_outstanding.py`, on an 8-core virtual machine, one run each. The commands
are in about 3,000 batches. Times count from the majority's suspicion.

| Scenario | New leader | First new commit | Rollback |
|---|---|---|---|
| 19 | 10 ms | 20 ms | |
| 18, crash, `leader` ordering | 2 ms | 14 ms | |
| 18, partition, `leader` ordering | 4 ms | 14 ms | 130 ms (up to 196 ms in three earlier runs) |
| 18, crash, `deadline` ordering, at first | 12 ms | 1,162 ms | |
| The same, using every log (32 cores, loaded) | 199 ms | 319 ms | |
| The same, also executing ahead only what a fast quorum holds (32 cores, quiet) | 5 ms | 24 ms | |

Scenario 19 first took 1,546 ms, of which up to 1 s was the probe's own hold, a mistake in the test.
The rest was the new leader executing the million commands. Followers now execute a long suffix while
the leader is silent. Starting that after 2 ms of silence made busy followers execute and roll back
constantly; 200 ms does not.

With deadlines, two followers hold scenario 18's entries. Among three logs that may be a fast commit,
so the view change kept them, and nothing committed until a third replica had fetched and flushed
250 MB. Meeting 250 ms that way needs over 1 GB/s, so faster copying was not tried. But four logs
arrive within a millisecond of each other, and a fast quorum overlaps four logs in three. The threshold
now grows with the number of logs, and the candidate waits for further logs about as long as the
copying would take, at most 50 ms. The Spin model verifies the rule for every set of logs.

That exposed the next cost. The two followers had executed the million commands ahead, so the new
leader began with a rollback of 185 ms. Heartbeats now carry the log's length, and a follower executes
ahead only as far as a fast quorum's logs reach.

On a saturated machine, with two of these tests at once, that row took 280 ms, and the others 29 to
103 ms.

With exactly three replicas left, two of which hold the entries, the copy is still needed, and was not
measured again. `protocol.max_uncommitted_bytes` bounds it at 128 MiB by default.

These tests once raised `wal.buffer_bytes`, because five replicas on one disk fell behind the load, and
a follower with a full buffer casts no vote. They now pace the load by the replicas' unflushed bytes.
Of their three minutes, over 90 s were the retries of all commands, most likely their disk reads on
five replicas. They now also find every command in the log, so CI can retry one burst in 40.

Scenario 19 stalled in 2 of 18 runs, both with skipped commands. Each proxy numbers its streams from
a random start, so among three proxies with 1,333 connections each, two share slots of the stream
table with a probability of 12%. The resubmitted remainders were small enough for a zone relay, which
needs the links that the scenario cuts. It now keeps every batch on the direct path. A full
write-ahead log was the wrong guess: no replica refused a batch, even with flushes delayed by up to 350 ms.

With all three proxies forced into the same slots, scenario 18 with deadlines passed in 306 s instead
of about 45 s. After the view change, a few connections got one reply per commit, which takes 1 s here,
while the log did not grow. Their commands had probably executed already, beyond the resident records
(pipelined-deferral.md). That is not fixed.

The fast path of scenario 19 broke whenever the leader paused for 15 ms, because the proxy then chose a
relay and sent no deadline. That timeout now follows `protocol.leader_timeout_ms`.

## Simulator

Three runs of 100,000 seeds, on successive builds, had 8, 7 and 8 failures. The medians were 1,110
commands, 11 view changes, 57 faults and 1.6 simulated seconds. Two of 85 probes never fired:
`protocol.incarnation_superseded` and `protocol.recovery_incarnation_superseded`.

The last run's eight failures, all on commit 2184519:

| Seeds | Failure | Cause | Fix |
|---|---|---|---|
| 30431, 33123, 75998 | Real-time inversion, connection order | A batch's second copy answered a retry with another client's reuse of the expired ID | [A record names the one that it replaces](dedup-window.md#what-i-got-wrong) |
| 7090, 35352, 44550 | No commit for 20 s | One failed call changed a transfer's source, and discarded the staged files | A source is given up after three unanswered calls in a row |
| 11220 | The new epoch does not begin | The simulator's own. It recognizes a damaged file by its content through the flipped bit, which was in byte 0, so intact files matched for ever | At least 64 bytes are compared |
| 28592 | The clients do not finish 40 commands | The leader's execution stayed 145 entries, about 0.5 s, behind its commit point. Clients gave up sooner and sent more at once, so 17,000 commands committed and almost no reply was read | The leader bounds its queue in bytes, not in time. It passed if the clients backed off; the product's fix came [later](overload.md#retries) |

The simulator had also been relaxed in three ways.

- **The healthy majority got fast disks.** With the drawn disks back, 1 seed in 1,500 failed like
  28592: 1 MB of retries stood in the write-ahead log's buffer of a 1.6 MB/s disk, the commit point
  advanced, and every reply came after its client's timeout. One 64 KiB command can take longer to
  flush than such a client waits, so no system could pass. The wrong part was the client, which
  retried at once for ever. In that phase its delay and timeout now grow with its wait, as the manual
  asks of applications. The demand, 40 replies in 20 s, is the same. Backoff in every seed was
  looser in another way, as a review pointed out: 28592 had failed with fast disks. So half of the
  seeds have the drawn disks with backoff, and half fast disks without.
- **Two probes were required only of long runs.** More runs now accept a loss with no complete disk,
  which took them from 2% of the seeds to 5%.
- **The timeout of a seed was 600 s.** It is 120 s again. The slowest of 1,000 seeds takes 2 s of CPU.

The two `incarnation_superseded` probes need a replica to take two incarnations that no peer stores.
A fault now scripts that, and 3.1% and 0.6% of the seeds reach them. Its first version fired neither:
it restarted the replica before the first incarnation was on its disk. Its second fired them in 3.6%
and 0.2%, because other faults broke the sequence. Those now pause, once in a run. That lowered the
median from 55 faults to 48, until the commands of the pause no longer counted toward the 1,000.

A full leader that one replica of the majority with space could not reach made every write get
`NOSPACE`: that replica stayed in its view change, and proxies counted only normal replicas.

Seeds 11220 and 28592 pass on their own commit with only these two changes to the simulator. Further
runs, while the protocol was being optimized, found the following.

| Failure | Cause | Outcome |
|---|---|---|
| 2 seeds in 10,000 never ended | A new draw gave the leader 16 KiB of catch-up memory, a few milliseconds of the heaviest loads, and every transfer round ended behind its log | No bounded log can allow that. In those runs the load pauses, see below |
| Three of five replicas recovering, and no progress | A stray request superseded a replica just after its recovery, and the simulator had meanwhile replaced two more disks | At first the simulator counted such a replica as failed, which only narrowed the promise. The protocol has since been [fixed](incarnations.md) |
| 1 seed in about 50,000 had three of five replicas recovering | After an accepted loss, a replica removed its abandoned checkpoint and lost power before its write-ahead log recorded that | It stays complete, since it has vouched for nothing in the new epoch |
| 4 of 1,500 retries answered in 20 s, in a scenario | A command could be deferred without limit, and the cache of lookups was cleared before any of them returned | After 64 deferrals, about 2 s, it waits for its read in the order |

My first pause of the load came after 0.5 s in every run with 16 KiB. That was too loose: a recovering
replica that had fallen back to 50 ms ticks, and so adopted each checkpoint too late, failed in the same
runs, and the pause would have hidden it. Now the load pauses only if three rounds in four end too
late, or if an adoption every 20 ms by each lagging replica is not enough. The second condition was added
for two failing seeds. A run fails if more than 1% of its seeds pause.

The seeded bug `second-copy-answers-reused-id` survived the first 1,000 seeds of one build, and failed
seed 780 of the next, so it has a scenario too.

A seed costs about 0.2 CPU-seconds on a saturated machine, and the profile is flat. The allocator is
14% of it: preloading mimalloc saved 13%, tcmalloc 11%, and a larger glibc thread cache nothing.
A later attempt found no gain worth its cost. On a loaded machine, 120 seeds took 17.0 to 18.3 CPU-seconds in four
runs, 16.2 to 19.6 with mimalloc, and 12.9 to 19.0 with profile-guided and link-time optimization as well, with the
same results. That build needs two compilations, which took 28 CPU-minutes.

In another run, a flipped bit in a deduplication run blocked a replica's execution for good. No repair
began, probably because no checkpoint named that file yet. It has since been fixed, with a
test: such a run is now repaired too.

### The fourth run of 100,000

Seeds 60,001 to 160,000 on commit d39659f, in 23 minutes with 28 jobs and a timeout of 400 s: 99,996
passed. All 100 probes fired, the rarest in 33 seeds. The medians were 1,211 commands, 11 view changes
and 57 faults, and the slowest passing seed took 26 s of CPU time.

Seeds 60466, 76566, 85713 and 153906 did not end. Each has 16 KiB of catch-up memory, and
a replica whose transfer rounds repeat under load. The rounds are too slow to trigger the pause: in
60466 each takes about 300 ms, against 65 ms of retained log and 18 MB/s of writes. The likely cause is
that the history is staged one tiny segment at a time, no faster than it grows. The rule for the pause
was not widened a second time. That was one of [three causes](state-transfer.md#rounds-that-never-shrank),
which have since been fixed in the product.

All 28 seeded bugs were caught: 27 on commit 0a53896, and `rebuild-threshold-grows-too-fast` on d39659f.

### Later runs of 100,000

Seeds 1 to 100,000 on commit 1d5a672 all passed, in 10.4 minutes with 28 jobs and 257 CPU-minutes. The medians were
1,181 commands, 12 view changes and 58 faults. The slowest seed took 16 s of CPU time, and 5 paused their load. All 29
seeded bugs were caught on the same commit.

The run still failed its demand for coverage: 103 of 104 probes fired, and `protocol.stray_view_change_log` did not.
The likely reason is that a replica now takes its [incarnation](incarnations.md) only after f+1 normal peers have
answered, which a view change usually prevents. A new fault scripts that case, and 6% of the seeds reach it.

With that fault, seeds 100,001 to 110,000 passed and fired every probe of the product. None paused its load, and the
simulator counted that probe as missing. It marks a concession and no code of the product, so it need not fire any
more; its bound of 1% stays.

The next run, on b92fb47, had two failures by seed 45,825, and was stopped. Both were faults of the simulator. In seed 39122 it
truncated a history segment, took the restarted replica as repaired, and wiped the only other copy: two of three disks. In seed
45825 it flipped one bit twice, and took the intact file as damaged forever.

With those two corrected (8f30963), seeds 1 to 100,000 all passed and every probe fired. The medians were 1,182 commands,
11 view changes and 58 faults.

On 66803c6, all 29 seeded bugs were caught, and seed 63200 failed while it waited for the fast path. Its leader kept about 5 ms of log, less than a
transfer round, which is the case in which the load pauses. But a replica that had been cut off was still normal in its old view when the faults ended, so the
wait for normal replicas returned at once and that rule was skipped. The wait now demands one view (60227eb). The product still cannot catch up in that
configuration until the load pauses. Seeds 1 to 100,000 then all passed and every probe fired, with medians of 1,186 commands and 11 view changes.

### With changes of voters and versions

The goal of 100,000 seeds was not reached: a seed takes 0.6 CPU-seconds, and the machine was saturated. No failure
was a violation of safety.

| Commit | Seeds | Failures |
|---|---|---|
| cd7ae363 | 1 to 22,000 | 9 |
| 6541fbda | 1 to 400, 30,001 to 37,000, 130,001 to 135,000 | 0 |
| 6541fbda | 451, found during the runs of seeded bugs | 1 |

| Seeds | Failure | Cause | Outcome |
|---|---|---|---|
| 1646, 18374 | No commit, and no healthy replica names `confirm-disk` | A rebooted peer that received heartbeats but could not register counted as a further log | Fixed: only links in both directions count. Built with g++ 12, both fail on cd7ae363, and pass on it with only 8471582b applied |
| 3361, 14094, and 451 of 6541fbda | No commit for 20 s | Every reachable copy of a history entry is damaged. The transfer that the majority needs waits 4 s for each call to a partitioned peer, again and again | That cause was a wrong guess. The real one is [fixed](bugs/gap_voter_never_skipped_later_damage.md) |
| 3710 | The proxies never find the voters | A removed founder was restarted without end at generation 0. A proxy that hears any replica of its own generation looks for no other | Open, with an expected failure. The simulated operator no longer restarts a removed member |
| 4987 | The new epoch does not begin | The simulator's own. It waited for a history gap to count as lost while a replica was absent | It repeats no `accept-loss` from such a source |
| 6631 | 120 s of CPU time | A long run | It passes after 170 s |
| 6890 | No commit for 20 s | A pending voter with an empty log asks only for a checkpoint. Its only source has none, and waits in its restart for that voter | [Fixed](bugs/empty_replica_waits_for_impossible_checkpoint.md) |
| 13921 | No fast path for 5 s | A follower's log is full, and its checkpoint is pending | [Fixed](bugs/surplus_segments_stopped_extended_log.md) |

Seeds or scenarios caught all 77 seeded bugs on 6541fbda. `complete-before-catching-up` still applied but no longer
compiled, which the check in CI cannot see. With the method renamed it survived 450 seeds; it now also persists the
disk state, and seed 82 catches it. Seed 451 seemed to catch two seeded bugs, but failed without them too.

## Thirty minutes at 300,000/s

Seed 1 with `disk`, 6 proxies, 3,000 connections and 60 s of retention, on one 32-vCPU machine:

| Build | Result |
|---|---|
| 7d2fa77 | Failed in round 136, after 21 minutes: [almost no commits with 20% loss](loss-and-lag.md#large-batches-under-heavy-loss) |
| b92fb47, beside the simulator on 14 to 20 cores | All 196 rounds made progress without an operator. The checker fell 90 s behind, and the log was trimmed past it at 289 of 305 million entries |
| b92fb47, alone | Failed in round 214, after 29 minutes: no commit for 30 s, while a needed replica [caught up too slowly](loss-and-lag.md#catching-up-over-a-long-lossy-path) |
| e4918c4 | Passed: 172 rounds, 361 faults, 293 view changes, and 532 million attempts checked against 376 million entries without a violation (3 unverified) |

None of the first three reached the checker's report, and a check that ended with an error then printed no violations. It now does.

In the last run, progress took at most 10.1 s and readiness 40 s, and the directory reached 35 GB. An average of 209,000 writes a second committed, of 240,000
offered. Its rounds were longer, so it ended before round 214; that case was reproduced and fixed apart from the runner. An earlier start on 4315565 was
abandoned after two minutes for two further fixes, and we deleted its data while it still ran, so it has no result.

On 66803c6, seed 2 with `memory` and the same load passed a run of 3 minutes: 49 faults, and 53 million attempts without a violation (6 unverified).

## 10,000 seeds after the redesigns

On f11c380, 9,995 of 10,000 seeds pass. Seeds 4364, 5029, 5383, 5404 and 6093 end with "a history segment was
damaged, although no fault damaged a file". In each, the only such event is a read that failed with "after a
simulated crash", in the instant in which that replica dies. So the check counts a probe of a process that no
longer exists, and their histories and states were verified before it. The traces of all five confirm it. The check now
subtracts exactly those events, and still catches `referenced-log-recycled`, in seed 5.

## 30,000 seeds on b77a398

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 13203 | 25 log entries were on no replica | Two replicas had damaged checkpoints, and the third a damaged history. The two fetched its checkpoint, skipped the positions that it had lost, and so gave up their own unexecuted copies | A replica under repair accepts a gap only after its own rebuild has failed |
| 21229 | A damaged segment without a fault | A trim failed to store its bounds, but had already dropped the segment from the catalog. The file stayed, and its log was recycled. The entries were archived | The failed trim is undone |
| 18852 | A state file held a deduplication run | The simulator's own. Its power loss kept a rename and lost an earlier one, which left a file with two names. The product tests the link count before it reuses a file, but simulated files always reported one link | They count their names |

Of the 39 seeded bugs, `recovery-ignores-nonce` escaped. Stray replies complete only the first of a recovery's two rounds,
so the replica was still recovering, which was all that the scenario asserted. It now also expects no new incarnation.

### Further seeds

Seeds 30,001 to 60,000 passed with those fixes. On later builds:

| Seeds | Failure | Cause | Fix |
|---|---|---|---|
| 71556, 73510 | A sole replica could not start | A failed write of the manifest removed its copy, and the manifest was then damaged | The copy stays. If its checkpoint is given up, it is restored; the first version removed it then, and failed seed 5630 |
| 282 on 0420bd2 | No commit for 20 s | The leader's majority had a stalled disk. Two followers heard the leader but could not reach it, so they neither fetched its entries nor suspected it | A follower that the leader does not hear suspects it after a second without a commit |
| 82137 | A damaged segment without a fault | The check's own. A replica crashed while it discarded an abandoned log, found the references dangling, and discarded it again | Damage does not count between such a restart and the end of that recovery |

Seed 71810 on bc1730a passed, but took 127 s of CPU time, which exceeds the default timeout. A third was the new link count, since
made constant. The rest is **open**: a recovering replica needed 8.6 simulated seconds and six streams to join under load. Each
stream ended with its successor due within 10 ms, probably because the leader keeps only milliseconds of log in memory in this seed.

### Seed 17717 on 76cc90c

The fast path did not return within 5 s, because one of three replicas never caught up. A stream defers execution until no page
has arrived for 500 ms. This replica's log, limited to 1 MiB, was full within milliseconds, and only a checkpoint could release it.
So each long stream began with an idle half second, and ended with a full log of unexecuted entries. The replica could accept no
batch, fell behind within 10 ms, and the next stream deferred execution again. The long streams took 945, 1,109, 1,230 and 1,490 ms.

The deferral now ends when the log reaches `wal.max_bytes`. With the same schedule up to that point, the stream of 945 ms takes 7 ms.
Testing `has_capacity()` instead would also end it on a slow disk, where the deferral helps. The first guess, that the rate of
checkpoints limited the replica, was not needed to explain the failure. The seed still shows a short stream every 10 ms afterwards.

The history damage check excused all replicas while one recovered from an interrupted discard. The simulator did not know which
replica had logged an event in a background task or an RPC handler. It now does, and the exception covers only that replica.

### Seed 98969 on 84b3fee

This failure is **open**: "a history segment was damaged, although no fault damaged a file". The first suspects were the narrower
exception and the refusal of segments in inherited ranges. The seed also fails without the first, and the error is a dangling reference.

1. After `accept-loss`, a replica of the old epoch begins to discard its state. `ReplicaLog::clear()` appends an empty `IndexRecord`,
   which is flushed without waiting for the checkpoint's removal.
2. The replica's storage requests are delayed, and it crashes 6 ms later. The old checkpoint and its reference segments remain.
3. The replay applies that record and clears the index of stored entries. The segment of positions 354 to 366 cannot read entry 176.
4. The replica repairs the segment from a peer. 60 ms after its start it discards its state again, and then fetches a checkpoint.

Seed 82137 had the same cause. Its exception covers only a recovering replica. This one had never been normal in the new epoch, so its
disk stayed complete, and it was restarting. No acknowledged write or reply is affected: the replica had given up that state and refused
peers' history requests, and the seed passes convergence and history verification before this check. An operator would see a `history_damaged` warning.

| Option | Verdict |
|---|---|
| Extend the exception to a restarting replica | Rejected. It weakens the check |
| Start no log writes until the checkpoint is removed | Rejected. The seed passes, but its schedule changes and no longer has that crash. By the code, with `memory` the high-water mark would be ahead of the log, so such a crash would make a complete disk count as rolled back |
| Append the empty `IndexRecord` after the checkpoint's removal | Not tried. It would remove the cause, but a replay could see the truncation without that record, which needs a scenario with a crash at each step |

### Seeds after the last correctness fixes

| Build | Seeds | Result |
|---|---|---|
| 50c83b3 with the three commits through f2065c7 | 1 to 2,400 | 1309 and 2018 failed, and are fixed: a [rebuilt run](bugs/seed_191.md), and an [empty old disk](bugs/seed_2018.md). 2274 [exceeded the real-time limit](bugs/seed_1718.md), and passes in 190 s |
| 6084846 without e8babe8 | 1 to 400, and 2,401 to 4,600 | 2858 failed, and is fixed: a [gap after an unlinked segment](bugs/seed_2858.md) |

Seeds 191 and 2018 pass on the builds where they failed, once their fixes are applied. The damage check now excuses only
the errors of another log's segments after an interrupted discard.

### The cost of a seed

The mean is 215 ms of CPU time on a loaded machine, and the median 173 ms, so slow seeds matter little. The slowest, 7075
on a204583, is a replica whose catch-up followed the growing log for 4.9 simulated seconds. No function has more than 6% of the profile.

| Option | Result |
|---|---|
| Test conditions that read every replica's status once a simulated millisecond, not at each event | Kept. They were 2% of the profile, which is below the noise of a timing |
| Bound the archive reader's search for blocks read in sequence, which was quadratic in 1,024 tiny blocks | Kept. Seed 32140, the slowest of 30,000, fell from 36 to 12 s with the same events |
| jemalloc | 190 and 226 ms, against 212 and 218 |
| Huge pages and a larger thread cache in glibc | 224 and 230 ms |

### Tests that had become weaker

- **Lasting damage to the write-ahead log.** With reference segments, a flipped bit counted as damage for as long as its
  file existed, even in padding. That replica was then never part of the healthy majority, and used up a tolerated failure. After
  a restart it now counts only if the history cannot be read from a copy of the disk. In 1,500 seeds, 70 of 71 such checks found it intact.
- **The sender thread.** No test could be as strict, because the product had stopped sending a stalled thread's queue. It
  [does so again](io-threads.md), and `SendsTheQueueOfASuspendedThreadOnceAndInOrder` has the old assertions.

A model that had not written them reviewed three further edits since 5e8094c:

| Edit | Verdict |
|---|---|
| `LossScenario` waits for a new `log_id` on every proxy | As strict. Every earlier assertion remains, and the wait is a new one. It no longer sends a command before the proxy knows the new log, whose connection would be closed by design |
| `S22` exempts the replica of the late acceptance from the invariants | As strict. The test is new, the exemption covers only that `log_id`, and the replica must stop, which the invariants would report |
| `BackupTest` lets a backup without `log-id` or `cluster` verify | As strict for every file that 5e8094c wrote. The loss of the two new files goes unreported, because backups of 0.1.0 lack them. They hold no entries, and a flipped bit in them is still found |

## Kills at chosen steps

The first tests of background work polled `/proc` for an open file, or killed after a burst. They guessed from a file's size that a
merge was writing it, never reached the instants between two renames, and had no case for the migration.

| Option | Verdict |
|---|---|
| Crash points in the product | Only where someone thought of one, and they would ship |
| Fault injection by `strace` | Needs `ptrace`, which containers often deny, and cannot select a thread by name |
| **A preloaded library that kills in place of a matching call** | Chosen. The test names the thread, the call and the path, and fails unless that call is reached |

It does not see the log's own writes through io_uring, and a kill keeps the page cache. The simulator covers both. No step lost anything.
Of two seeded bugs, the tests caught a start that refuses a manifest older than its copy. They passed with a `bounds` file that is overwritten
in place.

## Seeds before release 0.4.1

Of the seeds from 3,000,000 on, 6,560 ran on six successive builds from 302f287d to 30e17280, and four failed. The goal of 100,000 was not
reached: a seed takes 1.5 CPU-seconds, and the machine was saturated.

These builds used clang. A seed's schedule depends on the compiler as well as on the code: with clang, five seeds that failed on cd7ae363
pass on that commit. So an old seed that passes proves nothing about its fix, and the scenario of each fix is the evidence.
Seeds 451, 3710, 7809, 9318, 13921, 18374, 98969, 200715, 201675, 207067, 208732, 319102, 2000045, 2000106, 2000427 and 2000694
all pass on 302f287d. Seeds 7809 and 9318 were never diagnosed. On 605a0833, they and 13921 pass with clang, as do 40 other seeds with
the configuration of each.

| Seed | Failure | Cause | Fix |
|---|---|---|---|
| 3001464 | No commit for 20 s | Simulated calls ignored a cancellation, and each round of a transfer waited for a cut-off peer | [Both changed](bugs/transfer_waits_for_a_timeout_at_each_gap.md) |
| 3002360 | A replica exits as no member, as in 2000045 on an earlier build | The simulator's own. After a renewal, an emptied disk published an abandoned generation, which then counted as the newest | The resumed voters' membership justifies that exit too |
| 3004060 | A voter is unconfirmed without a reboot | The simulator's own. The process restarted before its first durable record, and a high-water mark of 0 counts as a reboot, which is safe | The check knows that case |
| 3005827 | The run does not end | The simulator's own. After an accepted loss beside a gap, three of five voters were still fetching their history, and it drew a complete majority in an endless loop | It first waits for one |
| 1260 on ffcb47b3, found apart from these runs | No commit for 20 s | The simulator's own, as in seed 200715. The only leader committed a seal that its binary did not support, and exited before it published the membership | The operator upgrades a stopped binary to the proposed versions |

Each of these five passes on the build where it failed, once its fix is applied. None violated safety.

`QueuesInTheReplicasEndAfterThePeak` and `FollowerWithALossyLinkStaysCurrent`, which had failed with other seeds than their own, each passed
the seeds 1 to 200.
