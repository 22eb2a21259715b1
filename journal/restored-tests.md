# Restoring tests that had become more lenient

An audit of the changes between 0.3.0 and 0.4.0 listed 22 weakened tests. This records what restoring them showed.

| Test | Change | Result |
|---|---|---|
| Seeds that change members | The checkers and faults map voters to hosts. These seeds run every ordinary phase after their changes, and CI has 500 seeds instead of 400 | They showed a learner that never stopped with an unrelated log |
| A lost region | The history is checked before it. Afterwards only replies that no learner had stored become unknown outcomes | Passes |
| A view change on slow links | No wait for delayed heartbeats before the next phase | Passes |
| A catch-up after a backlog | It must pass the missed index again, within 1.1 s | Passes |
| Long logs | They also run with the default batch spacing, except one whose suffix is then fetched too soon | Pass |
| Admission control | A load at 90% of the capacity is not refused. Seeds overload a proxy with an open loop | Pass. 18 of 500 seeds reach a refusal; before, often none did |
| An isolated zone relay | The gap is measured for 5 s | Passes |
| Restores without manifests | Both segment formats | [One refusal](bugs/restore_refuses_references_after_changed_window.md) |
| Restores from orphans, an unreadable segment or a lost archive object | Both formats | Pass. Without the write-ahead log, references give a refusal, and the state is restored with `--log-from` |
| Expiry of holds whose IDs were given up | Ported to `expire-holds` | Passes |
| CI | Seeded bugs must compile. All headers must compile together, which fails on 0.4.0. A small machine reports a partial result | `_GLIBCXX_ASSERTIONS` found a scenario that used its cluster before starting it |
| Fatal exits | One counts as injected only for a removed or outdated member ID, or for a binary below the cluster's versions | Passes. A member that an abandoned generation had removed needed the exception too |
| `accept-loss` beside a history gap | Such disks survive, and a second loss is not skipped. Only the entries through the last lost one are exempt from the final read | Passes |
| Versions, `BLOCK`, `WITHTIME` | The seeds' proxies check the execution version, which the operator raises. `feed_checker.cc` checks both options | Pass |
| A holder of a lost write in a later view; a rolled-back founder; the unpaced burst | New scenarios. The burst's backlog is 141 commands, which fill the write buffer, so its setup waits for 135 | Pass |
| `complete-before-catching-up` | Both forms exist, and an invariant forbids a confirmed disk during a recovery | Seed 5 catches the first form |

A model that wrote none of these changes read them. It found the exemption for lost entries too wide, so an `ERR` now passes only if no member can
read that position, and lost entries count as repaired only after such a loss.

## Exemptions in the seeds

| Exemption | What remains of it |
|---|---|
| `ERR` for a command that needs `upgrade finalize` | Only for an attempt from before every member and proxy had the version |
| The exit of a member that an abandoned generation had removed | Only until that host has a restored disk, or entries of the present log |
| An incomplete voter is among those that are down at a planned reboot | Only one with a flipped bit that no read has met |
| A voter enters unconfirmed after a flipped bit | Only if a start has met that bit in its boot ID. Before, a flip in any file excused it |
| The three phases of `lineage_faults.cc` were skipped beside a damaged voter | Nothing. That disk is replaced first |
| Abandoned members stayed cut off until the renewed log had served the workload | In half of the runs, they return once the voters have renewed. Before that, their generation rightly prevails |
| The final read retried `OVERLOADED` | Nothing |

15% of the runs now also limit links to between 10 and 1,000 Mbit/s, add random faults, and must converge under those limits. With that phase in
every run, 519 of 520 seeds passed. In seed 259, the simulated operator did not confirm two rebooted disks, because it counted a third as
complete that had returned to before an accepted loss. The replicas reported the wait, and the guarantees list it.

## Tests that had changed with a fix

| Test | Finding |
|---|---|
| `agreement_gate_test.cc` | It dropped the reports of proxies. It now checks that exactly a proxy of a later generation gives one, which is marked |
| `flow_controller_test.cc` | Its losses had all become second ones, so a case with first ones was added. A queue without retries is no overload on purpose, and has its own test |
| `slow_down_all_commits` | As strict: it only gained load, and the seeds must still reach a refusal |
| `PipelineOfSmallListReadsTakesFewCommits` | With the default jitter, `LEDGER.BALANCES` takes up to 106 ms and `LEDGER.DUEHOLDS` 1.3 s, against a bound of 30 ms. That is an open bug, with an expected failure |
| `HeartbeatsLetTheQueueOfASlowLinkDrain` | Its earlier load is a second scenario now, and passes |
| `DiscardedStateNeverReturns` | As strict: a discard keeps the files until their replacement exists. It checks that no restart loads them, and that the next checkpoint deletes them |
| `test_undeclared_program_change.py` | Weaker than its expected failures were: it waits for the checkpoint that the fix takes. A backup before that one still needs the declaration |
| `OnlyWritesThatFreeMemoryPassItsExhaustion` | As strict: a release behind a refused write of its own pipeline must now be refused too, and both cases are asserted |
| `test_member_that_is_added_again_may_first_hear_from_an_outdated_one` | It had lost its writes. They precede the seal now, and the outdated member must serve them again |
| Two tests of a lost `membership` | As strict: they damage the second file too, since otherwise the versions would not come from the log or the proxy |

Each of these tests failed when its fix was undone in the present code:

| Fix | Test |
|---|---|
| The command names the voters that answered | `test_change_names_the_replacement_disk_of_an_absent_voter`. What a leader of 0.4.0 does with that request has no test |
| Incarnations of `accept-loss` and `confirm-disk` | `PeersKnowEachIncarnationThatAnAcceptedLossGives`, `ChangeAfterAnAcceptedLossKeepsTheSurvivorConfirmed`, `DiskThatTheOperatorConfirmsTakesANewIncarnation`, `VoterThatIsConfirmedWhileItsSealIsPendingKeepsItsDisk`, `ConfirmationDoesNotWaitForAPeerWithAShutdownRecord` |
| [A refused write took effect](bugs/delayed_copy_applies_refused_write.md) | `DeferredWriteGetsNoSpaceOnlyIfNoEarlierCopyCanExecute` |
| [An old copy outvoted a fast commit](bugs/old_copy_outranks_fast_commit.md) | `OldCopyDoesNotOutvoteAFastCommit` |
| [Staged segments survived](bugs/staged_segments_survive_log_change.md) | `StagedEntriesOfAnotherLogOfTheSameEpochAreNotUsed` |
| [A transfer reused a damaged file](bugs/transfer_reuses_damaged_file.md) | `DamageFoundByTheLoadAfterATransferIsRepaired` |
| [A transfer called a silent source](bugs/transfer_keeps_calling_silent_source.md) | `StagingCopiesBlocksFromALivePeerInstead` |
| [`confirm-disk` ignored a learner](bugs/tools_ignored_other_copies.md) | `test_confirm_disk_refuses_a_disk_that_a_learner_contradicts` |

## Whether the seeds find the bugs of lineage

Each fix was undone by a patch, and up to 300 seeds ran. The five that were caught are in `tests/mutations`.

| Bug | First failed seed |
|---|---|
| [An abandoned generation stops a renewed cluster](bugs/abandoned_generation_stops_renewed_cluster.md) | 20 |
| [A proxy keeps an abandoned generation](bugs/proxy_keeps_abandoned_generation.md) | 20 |
| [A change invalidates absent voters](bugs/member_add_invalidates_absent_voters.md) | 60, after its phase was added |
| [A pending seal defeats `accept-loss`](bugs/pending_seal_defeats_accept_loss.md) | 75 |
| [An unfinished takeover deposes the voters](bugs/refused_takeover_deposes_voters.md) | 700, the 140th that changes members |
| [Replaced disks forget the versions](bugs/replaced_disks_forget_versions.md) | None. The patch removed two of the places that store them; why the seeds pass is not established |
| [A new log hides archived entries](bugs/accept_loss_from_replacement_hides_archive.md) | None |

`FollowerThatIsFarBehindIsSentNoBatchesUntilItCatchesUp` now waits for the first batch before it counts. The simulated disk charges a task for all its reads
at its start, so the injected slowness could outlast the counted 100 ms. Both assertions are unchanged, and a model that did not write the change checked it.

## A second reading of later changes

A model that had written none of them read these.

| Change | Finding |
|---|---|
| `test_lost_hold_ids.py` damages records, not key prefixes | As strict: the assertions are the same, and the restore must still name the lost IDs. The other users of the old offset write at least 500 records to a run, whose first block then has records |
| `test_earlier_id_loss.py` trims at 4,000 bytes | As strict: the setup still waits for a trim, and the tests assert nothing about the count of objects |
| Two probes are exempt from the seeds | Each is asserted by the test that its exemption names. The seeds no longer have to reach them beside other faults |
| `AbandonedWritesTakeTheSpaceOfTheStagedCheckpoint` was deleted | Coverage was lost. A later attempt of the saver had found other space. The scenario is back, takes that space away, and requires the staged files to go before the discard. All three seeds fail without the request |
| `test_quoted_passwords.py` | Each case requires the exact error and the absence of the password |
| `test_fault_that_a_slow_action_delays_is_still_injected` | It asserts only a lower bound on a time, so a slow host cannot fail it |
| `AnnouncedSuccessorTest` replaces a test of the stop after 3 s | As strict: it has the three earlier cases. The invariant accepts the new suspension only beside a later epoch |
| The simulator expects the exit of a member that only an abandoned generation has | Wider, but only for hosts of that generation, and only while a running voter lacks the member |
| A simulated call over a cut link ends after 100 ms once it is cancelled | The real client does the same |
| A restart before the first durable record may give an unconfirmed disk | Wider only while the write-ahead log is empty. The product then waits, which is safe |
| The expected failure for segments that 0.3.0 had listed is deleted | The bug is fixed. A passing test and an expected failure for the remainder replace it |
| `OrphanTimeTest` waits for the archive in its setup | No assertion has changed |
| `KnownIssueCheckpointIsNotRebuiltAfterTwoChangesOfTheBatchAge` has 150 credits, not 50 | Its earlier steps are a passing test now |
| `SealThatTheCommittedEntriesContradictIsNotAdopted` waits until the followers know of the commit | Narrower. It had begun to fail on a real, older loss, which is [open](bugs/seal_recognized_without_hash.md) and has an expected failure |
| The simulated operator upgrades a stopped binary to a proposed version, and a seed waits for a complete majority | No checker is relaxed. That wait replaces an endless loop, and is required to end |
| `test_members_find_nodes_whose_files_list_no_running_member` gives the proxy its own file | Stricter: it had passed without the members' offers |
| That test is split into one for a replica and one for a proxy, `test_members_find_a_proxy_whose_file_lists_no_running_member` | As strict for the replica. The proxy's half is an expected failure, because its fix was undone. It has the same file and the same condition, and only a rejected connection counts as the known issue |
| `--durability ram` expects the option and its choices instead of `ram` | As strict. A usage error quotes no value any more, and the expected text is longer |
| The million-command tests [pace their load by the proxies too](bugs/million_command_load_failed.md) | As strict. The counts and the limit of 30 s are unchanged, each retry still uses another proxy, and only the setup's events are ignored |
| `test_three_readers_download_at_most_twice_what_they_read` has a leader timeout of 60 s | The bound and the workload are unchanged. It no longer meets a [failover of its readers](bugs/stalled_replica_doubles_archive_downloads.md) by chance, so no test bounds those downloads |
| The invariant checker takes `last_normal_view` from the replica while an accepted loss is not established | As strict. That is the value that it checked before the node's status began to lower it |

Three new expected failures compared a balance with 10. In one seed that read had got an error, which also differs from 10. They now first
require another account's balance.

## Tests that failed now and then

Each had failed while the host stole much of the CPU, or two suites shared one disk. Twenty-one process tests of the preceding commits passed
20 runs each at a load average of 100 to 450.

| Test | Cause | Change |
|---|---|---|
| Scenario 18 with a million commands, whose load took 45 s instead of under 30 s | The test paced its load by 1,000 requests for metrics in sequence, so the stalls of five event loops added up. Those were 65% of the load's time. Stalls also make the leader skip commands, which the test then tops up: by 26% in the failed run. In the runs that were measured, no proxy was blocked and the leader kept up | [Four wrong assumptions of the test](bugs/million_command_load_failed.md) |
| `failover-pause` under TSan, with 192 errors | A proxy refuses commands after 1 s without a quorum. The host stole 21 cores, the failover took 0.93 s, and two proxies waited up to 1 s for a core. They share one scheduling group with the load generator | The three failover profiles assert a duration, so they have the mark `exclusive` now |
| `test_promises_hold_during_faults`, seed 2, twice in the same 80 s | Starts of damaged replicas took 15 and 58 s on the shared disk. One then had a current log, and executed it from index 0. That pauses while too many checkpoints are pending, which is the likely cause of its lag; no metric was kept | None. It passed 11 runs under load |
| The window test of `test_restore_damage.py` | Its 60 s include about 400 commits in sequence, so it fails once a commit takes 150 ms. That replica had needed 13 s to start | None. The wait took 9 s at a load average of 300, and 20 runs passed |
| `test_three_readers_download_at_most_twice_what_they_read`, once under TSan | Its setup got `TIMEOUT` after 1.4 s without a quorum, during view changes at a load average over 100. Every setup that does not retry is exposed alike | [A longer leader timeout](bugs/stalled_replica_doubles_archive_downloads.md). A retry could reorder its positions, and a longer request timeout would change the prefetch that it measures |
| `test_restore_ends_before_a_write_that_the_follower_has_missed`, once | Its cut-off follower must store a later batch before its leader timeout. A delay of 2 s after the partition gave the same failure | The setup has a leader timeout of 60 s, and passes with that delay. The assertions are unchanged |
| `test_final_reuse_of_an_expired_lost_id_is_not_dropped_silently`, once | It assumed one run of request IDs, and found several. Why is not established | It damages the oldest run. The assertions are unchanged. That case was not reproduced |
| `test_reload_does_not_quote_the_password_of_a_misplaced_url`, always | A URL in `log.archive_dir` now has its own error, which quotes no value | That case expects the new error, and still no password |
| `test_founder_of_a_grown_cluster_does_not_confirm_its_whole_log`, under injected delays | It needs the founder as its leader, and a stall of 0.6 s after the change of voters replaced that leader | Its leader is never suspected. The assertions are unchanged |
| `test_directory_with_a_gap_is_incomplete`, under injected delays | Its follower stopped cleanly while the leader stalled. Its shutdown record then named only the other follower, which the test stops for good. Pausing the leader gave the same failure | The follower is killed, which leaves no record. With that pause, three runs passed, and each reached the assertion about the gap |
| `test_reload_needs_a_majority_of_the_voters`, with a peer paused during each clean stop | The same shutdown record | Its two voters are killed. The assertions are unchanged |
| `test_emptied_founders_learn_of_their_standby`, under injected delays | [A bug](bugs/empty_founders_ignore_standby.md) | The test now forces the order that failed |
| `test_replica_that_missed_an_election_reports_its_catch_up`, once | Its checkpoint had 15 KB, so the state that it polls for lasted 0.1 s. A delay of 3 s before the first poll failed three of three runs | 50,000 further request IDs prolong the transfer, and those three runs pass. The assertion is unchanged |
| `test_wrong_passwords_from_the_same_address_do_not_delay_a_login`, an expected failure, once | On a starved host, the login waited 30 s behind the wrong passwords, and the proxy closed its connection | That outcome counts as the known issue too |

A second model read the changes of the last six rows, and found the assertions unchanged.

The injected delays stopped random threads of the nodes for 20 to 350 ms. A replica that has not heard a peer for 300 ms omits it from its shutdown record,
also if its own loop has stalled. With such a stall forced, these tests still fail, and are unchanged: `test_old_copy_waits_for_the_replica_with_the_write`,
`test_wal_truncated_before_a_loss_outranks_the_abandoned_log`, `test_takeover_refuses_a_voter_that_awaits_its_shutdown_peer` and
`test_planned_reboots_of_a_bare_majority_need_no_operator`. The last one also failed once under the random delays.
That bug is [open](bugs/stall_omits_shutdown_record.md).

A second model read the change of the marks, and found the assertions, limits and workloads unchanged.

Asking the five replicas of scenario 18 at once was tried, and undone. With every node paused for about 30% of the time, the load took 18 s
instead of 28 s. But the faster load made the proxies split bursts. In three runs, the busiest replica then read 1.7 to 23 GB, and the old leader's catch-up took
4 to 38 s. In two runs with the original pace, it read 0.8 and 1.6 GB, and the catch-up took 2 s. In CI, on a saturated disk, that catch-up had not ended after 122 s.
The three runs had three different builds. The reads had [another cause](bugs/page_read_scans_between_distant_payloads.md), and the requests overlap again.

`test_blocked_read_skips_no_write_after_a_rewind` assumed that two disk replacements and an `accept-loss` take under 5 s. Under the sanitizers they took longer, and the read
got the `TIMEOUT` of a proxy without a quorum, before the rewind that the test is about. It now sets `proxy.request_timeout_ms`, and has the same assertion. With a forced
delay of 6 s, the old test fails and the new one passes. A second model found it as strict.

The random seeds still have no former voters that renew beside serving ones. The host was too busy to sweep such a fault over enough seeds.

## Wrong guesses

- That no reference segment ends after a few writes. The tests' patterns matched only `*.segment`.
- That a firewall alone keeps a replica from filling its gap. Without TCP it fetches over UDP, and without large datagrams in small ones.
- That gaps of 35 ms beside an isolated relay came from retrying it. They were disk reads for old request IDs.
- That excluding the attempts after a region's loss suffices. An earlier refused attempt of the same ID then made its effect a violation.
- That a voter enters a generation unconfirmed only while its reboot is unconfirmed. The seal may have the token of an earlier boot, or the token's file may be damaged.
- That colliding streams made the leader skip commands in scenario 18. The skips came only with pauses of the nodes.
