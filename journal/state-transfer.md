# State transfer and repair

## Transfer

With a day of IDs a checkpoint is over 1 TB, which takes more than an hour to copy, while the leader
keeps seconds of log in memory. So one copy can never be enough, and the design is rounds that fetch
only what the newer manifest adds. That led to the other choices:

- Files are identified by digest, also in the staging directory. Resuming after a restart, changing
  the source and reusing local files are then one mechanism, with no progress file.
- The source is sticky. Taking the first source whose checkpoint is recent enough could switch in
  each round, and another source's files may all differ.
- A reused local file keeps its name, since files cannot be hard-linked here: gradual removal
  truncates them. My first version retired all files of a rejected checkpoint. Reasoning through it
  showed that this could delete a file that the live state shared, so only new files are retired.
- The rate limit uses the owner's clock. A pause proportional to the bytes adds to the time of the
  work, so it would have delivered well under the configured rate.
- A copy was at first verified by reading it again, since streaming verification does not cover a
  resume. That changed later; see below.

Measured on real processes: 3 replicas on one shared disk, at a load average of about 55 from other
work, with one follower wiped.

| Version | Cluster | Checkpoint | Time | Rate |
|---|---|---|---|---|
| 1 MiB calls, low-priority threads, paced verification | offered 300,000 commands/s | 563 MB | 5.9 s | at least 95 MB/s |
| The same | idle | 447 MB | 6.1, 5.7, 4.8 s | 73 to 93 MB/s |
| 4 MiB calls, normal priority, unpaced verification | idle | 442 MB | 1.7, 2.4, 1.9 s | 186 to 265 MB/s |

I had estimated 245 MB/s for the first version from disk and TLS costs alone. It also woke a
low-priority thread after each call and each pause, which is slow on a saturated machine. The three
changes were measured only together. In the first row the cluster did not sustain the offered rate,
for a cause that I did not find, so the effect of a transfer on p99 is unmeasured. The limit is
256 MiB/s, or 268 MB/s.

## Repair when no peer has the file

Checkpoints are taken at indexes that depend on the log alone, and merges choose inputs by count. In
a run of 8.9 million commands, all three replicas had byte-identical deduplication runs. So copying
one file is the usual repair. Files differ after a checkpoint on request. For that case:

| Option | Why not |
|---|---|
| Delete the checkpoint, exit, and recover as an empty replica | Needs a supervisor, and destroys data before knowing that a peer has it. |
| Graft the peer's runs that overlap the damaged one | Cheap, but covers no state file, and fails when the peer has merged beyond this replica's position. |
| Adopt a peer's checkpoint like any transfer | A healthy replica is always ahead of every peer's checkpoint, so it is rejected as old. |
| **Download while serving, then pause briefly** | Chosen. During the pause a peer takes a checkpoint at or after this replica's index. |

A follower adopts that checkpoint through the protocol. Any replica, also an idle one or a leader,
can swap it in by itself when its executed and committed index equal the checkpoint's, since the
state is then the same. The cost is a stall of the pause plus the load, which matters on a leader.

Two tests of this first passed or failed for the wrong reason: the damaged file had been merged away
already, or a peer had it after all. The tests under load now assert that a checkpoint was adopted.

## History before the checkpoint

The first design adopted a checkpoint and fetched the skipped history afterwards. A replica that had
voted for some of those entries thereby gave up its copies without any disk failing, so f lost disks
could lose an acknowledged entry. The simulator hid this by counting such a replica among the f.

| Option | Why not |
|---|---|
| Adopt, but do not count as complete until the backfill ends | Not voting adds no copy, and the dropped ones are gone all the same. |
| Execute the held entries first | The replica cannot learn which are committed: the peers have trimmed the hashes. |
| Fetch only the positions that the held entries can cover | Safe, but not live. If its only reachable peer skipped those entries, it waits for what only it holds. |
| Append the fetched entries to the history | The transfer may be abandoned, and the replica then executes the same positions from its log. |
| **Stage the whole gap, then publish** | Chosen. Transferred checkpoints now follow the rule of local ones, so a checkpoint implies its history. |

The cost is that an empty replica votes only once it has copied the retained history. Staged segments
are tagged with the epoch, since an accepted loss reuses positions. My first version deleted a staged
segment that local execution had passed and then fetched it again, forever: 3 of 600 seeds.

## Catching up under load

The leader trimmed at `protocol.log_memory_bytes` whatever a replica was doing, so a last round or a
load longer than that never ended. It now stops trimming, up to `protocol.catch_up_memory_bytes` more,
from when a live peer is behind its log until that peer is near the tail again. This moves the limit
from about 8 s to 40 s at peak, and does not remove it. Slowing the writers would, but one slow
replica must not raise latency. Serving old entries from the write-ahead log was not tried.

With both of the simulator's relaxations removed, 3,000 seeds passed, and 2,374 of them staged history.

## Speed of the staged history

An emptied follower of three replicas, under 150,000 commands/s, in tmpfs, at a load average of 90 to
115. One run each, so the ratio is rough.

| Version | Checkpoint | Entries, about | Transfer |
|---|---|---|---|
| Entries are read, sent and compressed again | 195 MB | 3.9 million | 9.2 s |
| Compressed blocks are copied, and the limit is 400 MiB/s instead of 200 | 162 MB | 3 million | 3.8 s |

The first rate, 420,000 entries a second, is too close to the peak to converge quickly. A faster zstd
level would have been one line, but a replacement could then need more disk than its peers.

## A damaged run that no checkpoint names

A simulator seed flipped a bit in a merge's output before the next checkpoint. The scrubber tracked
only published files, and execution, which waited for that block, never reached another checkpoint.
The scrubber now also takes reports about files of the live state.

## A lossy link

Every failed `checkpoint.read` changed the source, whose files could all differ, so 3 of 100,000
simulator seeds never ended a transfer. See [fault testing](fault-testing.md) for the fix.

## A state that loads for longer than the log lasts

The limit of "40 s of log" was described as one on the transfer. That was wrong: rounds already made
the copy's length irrelevant. The limit was the load. Adopting a checkpoint discarded the table and
all filters, and a day of IDs takes minutes to load. Meanwhile the replica filled its write-ahead
log, fell behind the leader's, transferred again, and began the same load again, forever.

| Option | Why not |
|---|---|
| The leader serves its old log from disk | A second log format and reader, and disk traffic on the busiest replica. The replay of minutes of log also converges slowly. Not built. |
| Replay the history up to a later checkpoint | It has no log hashes, and the files would still have to be adopted. Not built. |
| Load the state while the rounds go on | The same incremental update is needed, plus a second table and index. Not built. |
| **Make adoption incremental** | Chosen. The index keeps the runs that the new manifest names, and the committed table receives the state files after the shared ones. If its hash then differs, a full load follows. |

In the simulator scenario, a state of 2.6 MB takes 8 s to copy and 5 s to load, against about 1 s of log:

| Version | Outcome after 40 simulated seconds |
|---|---|
| Only the index is incremental | 6 adoptions, one in 5.4 s, and never current |
| Only the table is incremental | 27 adoptions, one in 0.8 s, and never current |
| Both | Current after 3 adoptions and 19 s |

This is shown in the simulator only; no real state of that relative size was transferred.

Verifying a copy by reading it again had a fault at scale too, found by reasoning: three workers that
each reread 50 GB make no call for minutes, and the source's lease expires. A copy is now verified as
it arrives. My first version also verified a resumed file in steps, from its start. Every round error
would have restarted that, so a resumed file is still read again once, at its end.

## The run that reported lost writes

The guess was that the cluster had been stopped during the check, and that the checker had reconnected
to another cluster on the same port. `test_check_refuses_another_cluster_on_the_same_ports` does exactly
that, and the old binary then reported violations against the wrong log. So the mechanism exists. The
original run's output was not kept, so it cannot be matched line by line. The checker now compares
`cluster_id` on every connection, and fails with that error instead. A catch-up at 300,000 commands/s
with that check had 0 violations.

## Speed at peak

Five replicas in memory mode on one disk of a quiet machine, with 4 million preloaded credits. The time
runs from the start of the process until it has executed the whole log.

| Version | Transfer | Afterwards | Total |
|---|---|---|---|
| Before | 7.0 s for one round, of which the checkpoint took under 3 s | Copied 147,000 entries a second against 85,000 new ones | Over 10 s; over 30 s with 10 million credits |
| After | 5.6 s for all rounds | 0.6 s for the log, 3 s for the load and the execution | 9.2 s |

The changes were measured only together, and along with others' work on fetching the log: rounds repeat
while they are long and shrinking; history is read in 256 KiB and written in 512 KiB instead of by block
and in 128 KiB; and the payload after the last one served is found without a binary search.

The target of 200 MB/s is missed: 152 to 157 MB/s for the transfer, and 93 to 101 MB/s in all. The
checkpoint's three workers reach about their limit of 268 MB/s. The history has one worker, which alternates
between a call and a write. In a profile it ran for 20% of the time and waited for a core for 11%, and no
function stood out, so it is bound by latency, at about 80 MB/s. The roofline is the disk: 1,400 MB/s,
which a copy crosses twice. Three segments in parallel should therefore pass 200 MB/s. The history, which
grows by about 35 MB/s compressed at peak, converged by a factor of only about two in each round.


## Rounds that never shrank

Four of 100,000 simulator seeds never ended. Any change to the product shifts the seeds, so a pass of
those four would prove nothing. `simulator --config-seed N` therefore runs other schedules with the
configuration of seed N. With those four configurations, 62 of 96 runs did not end within 8 s, where the
others took at most 5 s.

A round lasts a fixed overhead plus the previous round's duration times growth / copy rate. So rounds
shrink only if the copy is faster than the growth, for the history and for the files.

| Cause | Change | Runs that did not end |
|---|---|---|
| A staged segment cost one call and two syncs, in one stream. The peer's writer needs only the two syncs, so with segments of 2 to 3 KB it was the faster one | Four streams, and replies that span segments. A stream then pays the writer's syncs, no compression and a share of one call | 2 of 96 within 8 s, of which one ended later |
| Each transfer chose its source anew, and alternated between two whose files differed. A round took 30 to 57 ms with about 90% new files, against 4 ms from the same source | The source stays until the replica publishes a checkpoint of its own | |
| The protocol passed the minimum index every 10 ms, about as long as the log lasted. So checkpoints that were too old were adopted, and the next transfer began 10 ms late | A new index is passed at once | 0 of 160 (the slowest took 12 s), measured with the previous change and a fourth file worker |

I had expected the first cause to be the only one. The others showed in a trace of the run that remained.

The streams divide the range by halving what another stream has left, since nobody knows the entries'
sizes in advance. A step is one reply, so the rate limit is smooth and a cancellation is prompt.

This does not make every load catchable. With the configuration of seed 153906 the leader keeps about
10 ms of log, and 36 of 40 runs pause their load under the unchanged rule. Only slowing the writers or
serving the log from disk would remove that limit. To look for more failures, I ranked 200,000
configurations by their estimated load, and ran 600 with 16 KiB of catch-up memory and a heavy load or
large entries in tiny segments. All ended, and 2 paused. On the final code, 725 further runs of those
and of the worst configurations all ended too. The slowest, with the configuration of seed 37867, took
64 s of CPU time on a saturated machine, because it committed 36,000 commands before its load paused.

Voting before the history has arrived was considered again, for an empty replica, which gives up no
copy. It would not raise the rate, and a replica that counts as complete without its history would
let a cluster with too many lost disks serve a log with a gap instead of refusing. It was not built.

## Parallel copies at peak

Memory mode, five replicas on one disk of a quiet machine, one run each. Two runs of nearly the same
code differed by 1 s in the transfer and by 2 s in all, so only the larger steps are established.

| Version | Preload | Data | Transfer | Until current |
|---|---|---|---|---|
| Before, from the earlier run above | 8 million | 1,243 MB | 7.9 s, 157 MB/s | 12.3 s, 101 MB/s |
| Four history streams | 8 million | 1,429 MB | 5.5 s, 257 MB/s | 10.6 s, 134 MB/s |
| Also a fourth file worker, 8 idle connections instead of 4, and prefaulted memory for the load | 8 million | 1,430 MB | 5.4 s, 266 MB/s | 8.6 s, 167 MB/s |
| Also `TCP_CORK` during a frame | 8 million | 1,435 MB | 5.6 s, 258 MB/s | 10.5 s, 137 MB/s |
| Also idle workers prefetch chunks of the largest file | 8 million | 1,397 MB | 4.7 s, 296 MB/s | 8.3 s, 169 MB/s |
| Before | 10 million | 1,804 MB | 10.3 s, 175 MB/s | 18.9 s, 96 MB/s |
| After | 10 million | 1,748 MB | 8.1 s, 217 MB/s | 13.5 s, 129 MB/s |

- My guess that the source's one TLS thread was the limit was wrong. The cork halved its CPU time, from
  about 85% to 44% of a core, and gained no speed.
- The history now arrives in 2 to 3 s. The largest checkpoint file, copied by one worker, then took
  longest, which led to the prefetch.
- Doubling both rate limits gained nothing in three runs (6.8, 6.1 and 5.2 s). The likely limit is the
  shared disk, though I did not measure its throughput: of 1,400 MB/s, five write-ahead logs and four
  histories take about 450, and a copy crosses it twice. That leaves at most 475 MB/s before merges, and
  the transfer reaches about 350 with the data that grew meanwhile.
- An injected round trip of 1 ms costs nothing (232 MB/s). It delays each call but not TCP's
  acknowledgements, and separate machines were not measured again.
- The target of 200 MB/s is met for the transfer and missed in all. The load and the replay of the log
  since the checkpoint take another 3.6 to 5.4 s, which a faster copy cannot shorten. Loading the table
  during the rounds would hide a part of that, and was not built.
- The p99 rose by factors of 1.0 to 3.3 in the final runs, so "at most doubles" held in two of four. In
  the old code's run at 10 million it rose from 0.53 ms to 348 ms. Polling `cidrel status` ten times a
  second seemed to raise the p99 by itself (2.9 and 5.0 ms, against 0.4 to 1.6), so the benchmark now
  polls the follower's metrics.

## The time after the copy

With `disk` and 10 million credits, a profile of the emptied replica showed 3.0 s of loading and 2.8 s of replay. The loader
was on a core for only about 55% of its time, and read each 1 MiB synchronously while a merge read the same files. The replay
saturates the execution thread at about 2.3 times the load, so a second of loading costs about 1.75 s.

A thread now reads one chunk of each file ahead, and state merges wait for the load. The two were measured only together.

| Version | Transfer | After the copy | Until current |
|---|---|---|---|
| Before | 6.5 s | 5.7 s | 12.2 s, 139 MB/s |
| After, on a contended host | 7.3 s | 3.7 s, of which 2.2 s loading | 11.0 s, 150 MB/s |
| The same, a second run | 8.3 s | 4.8 s | 13.1 s, 131 MB/s |

The target of 200 MB/s allows 8.5 s, and is still missed. The load takes 1.5 s of CPU time, mostly in `StateTable::apply` and the
merge of the files. With its replay, that leaves about 3.3 s after the copy, or at most 170 MB/s. Fetching the state files first
and loading them during the rest of the copy should meet the target, and was not built.

## Catching up on busy hosts

`measure_catch_up.py`, release 0.1.0, single runs:

| Options | Checkpoint and compressed history | Transfer | Until current | p99 before and meanwhile |
|---|---|---|---|---|
| `--durability disk`, contended host | 1,046 + 605 MB | 7.3 s, 225 MB/s | 11.0 s, 150 MB/s | 25 and 91 ms |
| The same, a second run | 1,064 + 644 MB | 8.3 s, 205 MB/s | 13.1 s, 131 MB/s | 15 and 25 ms |
| `--durability disk`, slow host | 1,069 + 568 MB | 9.0 s, 181 MB/s | 15.8 s, 104 MB/s | Not recorded, and 46 ms |
