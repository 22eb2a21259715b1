# Tests of the losses in release 0.1.0

A test of a fix proves something only if it fails without the fix, and for the fault itself. Each test below ran once
against 5e8094c. Cluster tests used its binary through `CIDREL_BINARY`. The C++ tests were copied into its source tree,
with one option renamed and without the delay of calls, which its simulator lacks.

| Fault | Test | On 0.1.0 |
|---|---|---|
| Nodes trust their own file | `test_proxy_that_lists_too_few_replicas_is_refused` | The proxy acknowledges the write |
| Repeated `accept-loss` | `test_repeated_accept_loss_keeps_both_histories` | The majority's position falls from 1,010 to 0 |
| Mixed restore | `test_replicas_restored_to_different_positions_never_mix` | The cluster serves from two different states |
| Foreign prefix | `test_replica_restored_beyond_its_peers_serves_no_foreign_prefix` | `LOG.READ` has `old-100` in place of `new-0` |
| Disk from before a `format` | `test_founding_again_yields_another_log_id_and_refuses_an_earlier_disk` | That disk becomes ready. The log stayed right |
| Rewind | `test_blocked_read_skips_no_write_after_a_rewind` | The read at position 201 is answered from the new log |
| One bad file on each replica | `test_damage_on_every_replica_is_repaired_without_the_history` | The cluster does not start |
| Last disk, bad checkpoint file | `test_last_disk_with_a_damaged_file_keeps_every_write` | The balance is 0, not 4,000 |
| Last disk, bad log record | `test_damaged_log_yields_every_readable_entry` | The balance is 0, not 90 |
| Old disk | `test_old_copy_waits_for_the_replica_with_the_write` | The copy becomes `normal` without the write, in all four ways of copying |
| Backup | `test_backup_includes_a_write_that_only_the_proxy_knows_committed` | It ends at position 0, not 1 |
| Archive outage | `test_archived_entries_are_not_reported_trimmed_during_an_outage` | `TRIMMED`, oldest position 1,177 |
| Lost objects | `test_lost_objects_are_named_and_justify_no_trim` | `TRIMMED`, oldest position 65 |
| Restore with an archive | `test_restore_keeps_archived_entries_from_before_the_backup` | `TRIMMED`, oldest position 300 |
| Wall clock | `test_withtime_follows_a_step_of_the_wall_clock` | 60 s wrong |
| Error text | `test_refused_retry_of_an_applied_write_does_not_deny_it` | `OVERLOADED` does not mention an earlier attempt |
| Removed user | `test_reload_removes_a_user_from_an_unlisted_proxy` | `reload` exits with 0 |
| Key rotation | `test_key_rotation_waits_for_an_unlisted_proxy` | `key activate` exits with 0 |
| Foreign segments | `test_segments_of_another_branch_yield_no_entry_and_no_request_id` | `verify` reports nothing |
| Output paths | `test_bench_replaces_only_its_own_outputs`, `test_cluster_stop_deletes_no_other_file` | `bench` runs with a key as its output, and the other files are deleted |
| Full log | `S28_CommitsResumeAfterTheHeal` | No commit in 10 s with five `normal` replicas, in 2 of 3 seeds |
| Long delay | `S29_OneViewChangeReplacesADeadLeader` | Views change without a commit, at all three delays |
| Memory limit | `test_absent_follower_causes_neither_excess_memory_nor_refusals` | 911 MB under a setting of 537 MB, and 900 MB under a control group's limit |
| Small dedup window | `MergesTheRecordsThatOldBatchesNeedBeyondASmallWindow` | The runs reach the test's limit of 25 |
| Window changes | `AnyCountOfChangesFitsOneRecordAndKeepsEveryValidThreshold` | 276,026 bytes for a field of 262,143 |
| Arena | `FreeBlocksOfOtherSizesCountAsUsedMemory` | It reports space beyond the limit |

Not run on 0.1.0: the tests of another state machine, of the idle archive, of the examples and of the block index's size.

## Tests that failed too early

Four tests of log identity first failed on 0.1.0 while they waited for `log_id` or for a new error text, which shows
nothing. They now wait for either outcome, and assert on the data before the text. The foreign prefix then still did not
appear: with 1,000 writes the replica caught up from the log. It needs more writes than `protocol.log_memory_bytes`, which
force a state transfer.

## The control group

The test bind-mounts files with the limit over `/sys/fs/cgroup`, in a mount namespace of its own. So it shows that real
processes find the limit and stay within it, but not how they behave when the kernel reclaims their page cache. A real
child group needs a delegated parent, which the test machine does not provide.
