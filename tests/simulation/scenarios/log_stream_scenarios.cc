// A replica with an intact disk catches up from the logs on its peers' disks.

#include <gtest/gtest-spi.h>

#include "protocol/membership/membership_change.h"
#include "simulation/membership_operator.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class LogStreamScenario : public Scenario {
 protected:
  bool is_ready(ReplicaIndex index) {
    return get_replica(index).is_normal() && get_replica(index).get_status().reason.empty();
  }
  const ReplicaLog& get_log(ReplicaIndex index) {
    return get_replica(index).get_node()->get_replica().get_log();
  }

  // Runs the load until the present end of the log is several checkpoints before the memory's.
  void advance_past_memory() {
    const LogIndex index = get_log(0).get_last_index();
    wait_until("the leader to trim its memory",
               [&] { return get_log(0).get_base_index() > index + 1000; });
  }

  // Sends 4 MB/s in an open loop. An entry compresses to a fifth.
  void append_entries_for(Duration duration) {
    for (const MonotonicTime end_time = world_.get_time() + duration;
         world_.get_time() < end_time;) {
      Random random(++entry_count_);
      Bytes data;
      while (data.size() < 1500) data += fmt::format("{:016x}", random.draw_bits());
      data.resize(4000);
      send_command(0, {"LOG.APPEND", fmt::format("entry-{}", entry_count_), data});
      world_.run_for(1ms);
    }
  }
  // The log's buffers hold about as long a time of that load as the defaults do of 60 MB/s.
  void start_cluster_for_appends(uint64_t log_memory_bytes = 2 << 20,
                                 uint64_t max_wal_bytes = WalOptions().max_bytes) {
    options_.replica.protocol.log_memory_bytes = log_memory_bytes;
    options_.replica.wal = {.max_bytes = max_wal_bytes,
                            .buffer_bytes = 512 << 10,
                            .segment_bytes = 256 << 10,
                            .flush_bytes = 16 << 10};
    options_.replica.storage.checkpoint_interval_bytes = 1 << 20;
    options_.replica.storage.transfer.scrub_interval = 1h;
    options_.replica.dedup = {};
    options_.replica.history.segment_bytes = 1 << 20;
    options_.replica.history.block_bytes = 32 << 10;
    start_cluster();
  }
  void delay_replica(ReplicaIndex index, Duration delay) {
    get_network().add_rule({.sources = get_mask(index),
                            .action = LinkRule::Action::kDelay,
                            .delay = delay,
                            .delays_calls = true,
                            .is_bidirectional = true});
  }
  uint64_t count_uncommitted_entries(ReplicaIndex index) {
    return entry_count_ - get_replica(index).get_status().commit_position.value;
  }

  bool has_gap(ReplicaIndex index) {
    return get_replica(index).get_node()->get_replica().get_gap_suffix().get_anchor().has_value();
  }
  void set_read_time_per_byte(Duration duration) {
    for (ReplicaHost& replica : cluster_->get_replicas())
      replica.get_disk().set_read_time_per_byte(duration);
  }
  // Of three replicas, the leader and replica 2 commit five credits before the latter's gap is
  // filled.
  void commit_credits_after_a_gap() {
    get_replica(2).crash();
    append_entries_for(2s);
    get_replica(0).get_disk().set_read_time_per_byte(300ns);
    get_replica(1).crash();
    get_replica(2).start();
    const MonotonicTime start_time = world_.get_time();
    commit_credits(0, "alice", 5);
    EXPECT_LT(world_.get_time() - start_time, 200ms);
    EXPECT_TRUE(has_gap(2));
  }
  int64_t read_balance() { return call_command(0, {"LEDGER.BALANCE", "alice"}).balance; }

  // The new view needs replicas 3 and 4.
  void expect_prompt_failover_without_checkpoint() {
    get_replica(0).lose_power();
    get_replica(1).lose_power();
    EXPECT_LT(workload_->measure_longest_gap(1s), 600ms);
    wait_until("both replicas to be ready", [&] { return is_ready(3) && is_ready(4); });
    EXPECT_GT(count_probe_hits("protocol.log_page_streamed"), 0);
    EXPECT_EQ(count_probe_hits("protocol.state_transfer_requested"), 0);
  }

  uint64_t entry_count_ = 0;
  std::optional<MembershipOperator> membership_operator_;
};
INSTANTIATE_TEST_SUITE_P(, LogStreamScenario, testing::Values(1),
                         testing::PrintToStringParamName());

TEST_P(LogStreamScenario, S30_PausedFollowersAreNotReadyAndNeedNoCheckpoint) {
  start_cluster();
  start_load_without_log_reads(2);
  wait_until("both replicas to be ready", [&] { return is_ready(3) && is_ready(4); });
  for (const ReplicaIndex index : {3, 4}) get_replica(index).pause_for(1500ms);
  world_.run_for(1501ms);
  EXPECT_FALSE(is_ready(3) || is_ready(4));
  expect_prompt_failover_without_checkpoint();
}

TEST_P(LogStreamScenario, S30_FollowersWithSlowDisksAreNotReadyAndNeedNoCheckpoint) {
  options_.replica.wal.buffer_bytes = 64 << 10;
  start_cluster();
  start_load_without_log_reads(12);
  for (const ReplicaIndex index : {3, 4}) get_replica(index).get_disk().set_latency(100ms, 1ms);
  world_.run_for(1500ms);
  for (const ReplicaIndex index : {3, 4}) {
    EXPECT_FALSE(is_ready(index));
    const ReplicaStatus status = get_replica(index).get_status();
    EXPECT_GT(status.lag_commands, 1000);
    EXPECT_NEAR(status.commit_position.value + status.lag_commands,
                get_replica(0).get_status().commit_position.value, 100);
    get_replica(index).get_disk().set_latency(80us, 40us);
  }
  expect_prompt_failover_without_checkpoint();
}

TEST_WITH_BOTH_DISK_POLICIES(LogStreamScenario, S30_FollowersWithLessBandwidthThanTheLogNeedNoPages,
                             testing::Values(1)) {
  start_cluster_for_appends();
  for (const ReplicaIndex index : {3, 4})
    get_replica(index).get_disk().set_write_time_per_byte(300ns);
  append_entries_for(3s);
  EXPECT_GT(count_probe_hits("protocol.committed_entries_compressed"), 0);
  EXPECT_EQ(count_probe_hits("protocol.log_page_streamed"), 0);
  for (const ReplicaIndex index : {3, 4}) {
    const LogIndex stored_index = get_log(index).get_stored_index();
    EXPECT_GT(stored_index + 400, get_log(0).get_commit_point());
    get_replica(index).lose_power();
    get_replica(index).get_disk().set_write_time_per_byte({});
    get_replica(index).start();
    EXPECT_GE(get_log(index).get_stored_index(), stored_index);
  }
  get_replica(0).lose_power();
  get_replica(1).lose_power();
  expect_wait_and_confirm_disks();
  append_entries_for(700ms);
  EXPECT_LT(count_uncommitted_entries(2), 20);
  EXPECT_EQ(count_probe_hits("protocol.recovered"), 0);
  EXPECT_EQ(count_probe_hits("protocol.state_transfer_requested"), 0);
}

TEST_P(LogStreamScenario, CompressedEntriesAreCommittedAndAcknowledgedOnlyOnceDurable) {
  start_cluster_for_appends();
  LogIndex acknowledged_index;
  get_network().add_rule({.sources = get_replica_mask(4),
                          .types = kMessageTypes<SyncAck>,
                          .predicate = [&](const Message& message) {
                            acknowledged_index = std::get<SyncAck>(message).durable_sync_point;
                            return false;
                          }});
  get_replica(4).get_disk().set_write_time_per_byte(300ns);
  get_replica(4).get_disk().stall_until(world_.get_time() + 200ms);
  append_entries_for(150ms);
  get_network().add_rule({.sources = get_replica_mask(1, 2, 3), .types = kMessageTypes<SyncAck>});
  append_entries_for(50ms);
  wait_until("replica 4 to compress entries",
             [&] { return count_probe_hits("protocol.committed_entries_compressed") > 0; });
  world_.run_for(2ms);
  EXPECT_LE(get_log(4).get_commit_point().value, get_log(0).get_commit_point().value);

  const LogIndex compressed_index = get_log(4).get_commit_point();
  wait_until("their acknowledgement", [&] { return acknowledged_index >= compressed_index; });
  get_network().remove_all_rules();
  get_replica(4).lose_power();
  get_replica(4).get_disk().set_write_time_per_byte({});
  get_replica(4).start();
  EXPECT_GE(get_log(4).get_sync_point().value, acknowledged_index.value);
}

TEST_P(LogStreamScenario, LeaderWithLessBandwidthThanTheLogResigns) {
  start_cluster_for_appends();
  get_replica(0).get_disk().set_write_time_per_byte(300ns);
  append_entries_for(900ms);
  EXPECT_GT(get_replica(1).get_status().view.value, 0);
  EXPECT_LT(count_uncommitted_entries(1), 20);
}

// A page takes 60 ms to fetch, in which the log grows by more than a page.
TEST_P(LogStreamScenario, StreamEndsAlthoughItNeverReachesTheEndOfTheLog) {
  start_cluster_for_appends();
  get_replica(4).crash();
  append_entries_for(1s);
  delay_replica(4, 30ms);
  get_replica(4).start();
  append_entries_for(1500ms);
  const uint64_t page_count = count_probe_hits("protocol.log_page_streamed");
  EXPECT_GT(page_count, 0);
  append_entries_for(300ms);
  EXPECT_EQ(count_probe_hits("protocol.log_page_streamed"), page_count);
  EXPECT_TRUE(is_ready(4));
}

TEST_P(LogStreamScenario, SlowSourceDoesNotLimitTheStream) {
  start_cluster_for_appends();
  get_replica(4).crash();
  append_entries_for(2s);
  get_replica(1).get_disk().set_read_time_per_byte(2us);
  const LogIndex missed_index = get_log(0).get_commit_point();
  get_replica(4).start();
  append_entries_for(200ms);
  EXPECT_GT(get_log(4).get_commit_point().value, missed_index.value * 3 / 4);
  get_replica(1).get_disk().set_read_time_per_byte({});
}

TEST_P(LogStreamScenario, SourceThatDropsCallsDoesNotDelayTheStream) {
  options_.replica_count = 3;
  start_cluster_for_appends();
  get_replica(2).crash();
  append_entries_for(2s);
  get_network().add_rule({.destinations = get_replica_mask(1), .drops_calls = true});
  get_replica(2).start();
  const MonotonicTime start_time = world_.get_time();
  commit_credits(0, "alice", 1);
  EXPECT_LT(world_.get_time() - start_time, 1s);
}

// Too few pages follow the dropped calls to overtake them.
TEST_P(LogStreamScenario, SourcesThatDropOnlyCallsDoNotDelayTheLastPages) {
  start_cluster_for_appends();
  get_replica(4).crash();
  append_entries_for(2s);
  const LogIndex missed_index = get_log(0).get_commit_point();
  get_replica(4).start();
  wait_until("most pages", [&] { return get_log(4).get_commit_point() + 600 > missed_index; });
  get_network().add_rule({.sources = get_replica_mask(1, 2), .types = 0, .drops_calls = true});
  wait_until("the last pages", [&] { return get_log(4).get_commit_point() >= missed_index; }, 1s);
}

TEST_P(LogStreamScenario, BatchAfterAPartitionDoesNotPinTheWriteAheadLog) {
  options_.replica.protocol.ordering = Ordering::kDeadline;
  start_cluster_for_appends();
  const RuleId isolation = get_network().isolate_hosts(get_replica_mask(4));
  append_entries_for(2s);
  get_network().remove_rule(isolation);
  const LogIndex missed_index = get_log(0).get_commit_point();
  while (get_log(4).get_sync_point() + 400 < missed_index) {
    ASSERT_EQ(get_log(4).get_last_index().value, get_log(4).get_sync_point().value);
    append_entries_for(1ms);
  }
}

TEST_P(LogStreamScenario, SmallestLogMemoryStillYieldsPagesOfManyEntries) {
  options_.replica_count = 3;
  start_cluster_for_appends(1024);
  get_replica(2).crash();
  append_entries_for(1s);
  get_replica(2).start();
  append_entries_for(1s);
  EXPECT_TRUE(is_ready(2));
  EXPECT_LT(count_probe_hits("protocol.log_page_streamed"), 200);
}

TEST_P(LogStreamScenario, MajorityThatNeedsALaggingReplicaCommitsDuringItsFetch) {
  options_.replica_count = 3;
  start_cluster_for_appends();
  commit_credits_after_a_gap();
  while (has_gap(2)) {
    append_entries_for(10ms);
    ASSERT_LT(entry_count_ + 5 - get_replica(0).get_status().commit_position.value, 20);
  }
  set_read_time_per_byte({});
}

TEST_P(LogStreamScenario, EntriesAfterAGapSurviveARestartAndTheLossOfTheLeadersDisk) {
  options_.replica_count = 3;
  start_cluster_for_appends();
  commit_credits_after_a_gap();
  get_replica(0).wipe_disk();
  get_replica(2).crash();
  for (const ReplicaIndex index : {1, 2}) get_replica(index).start();
  ASSERT_TRUE(has_gap(2));
  EXPECT_EQ(read_balance(), 5);
  set_read_time_per_byte({});
}

TEST_P(LogStreamScenario, LeaderRefusesASealWhileItsMajorityHasAGap) {
  options_.replica_count = 3;
  start_cluster_for_appends();
  commit_credits_after_a_gap();
  world_.run_for(kPeerTimeout);
  ASSERT_TRUE(has_gap(2));
  EXPECT_FALSE(get_replica(0).propose_seal(*plan_version_change(cluster_->get_membership(), {})));
  set_read_time_per_byte({});
}

TEST_P(LogStreamScenario, ReplicaWithAGapAcknowledgesNoSeal) {
  options_.replica_count = 3;
  start_cluster_for_appends();
  get_replica(2).crash();
  append_entries_for(2s);
  get_replica(0).get_disk().set_read_time_per_byte(300ns);
  get_replica(1).crash();
  get_replica(2).start();
  Membership next = *plan_version_change(cluster_->get_membership(), {});
  for (const ReplicaIndex index : {0, 2})
    next.voters[index].tokens = *get_replica(index).issue_tokens();
  ASSERT_TRUE(get_replica(0).propose_seal(next));
  wait_until("a gap vote", [&] { return has_gap(2); });
  world_.run_for(100ms);
  ASSERT_TRUE(has_gap(2));
  EXPECT_EQ(cluster_->get_membership().get_generation(), 0);
  set_read_time_per_byte({});
  wait_for_leader_after(next.first_view);
  commit_credits(0, "alice", 5);
}

TEST_P(LogStreamScenario, SealOfTheOtherReplicasEndsTheEntriesAfterAGap) {
  options_.replica_count = 3;
  start_cluster_for_appends();
  commit_credits_after_a_gap();
  get_replica(2).crash();
  get_replica(1).start();
  set_read_time_per_byte({});
  commit_credits(0, "bob", 1);
  // At a start after the seal, a random choice would decide whether it begins in generation 0.
  const RuleId rule = get_network().isolate_hosts(get_replica_mask(2));
  get_replica(2).start();
  MembershipOperator& membership_operator = membership_operator_.emplace(*cluster_);
  const Membership next = *plan_version_change(cluster_->get_membership(), {});
  wait_until("the leader to accept the seal",
             [&] { return membership_operator.propose_change(next); });
  wait_for_leader_after(next.first_view);
  ASSERT_TRUE(has_gap(2));
  get_network().remove_rule(rule);
  wait_for_convergence();
  get_replica(2).crash();
  get_replica(2).start();
  EXPECT_FALSE(has_gap(2));
  EXPECT_EQ(read_balance(), 5);
}

TEST_P(LogStreamScenario, EntriesAfterAGapDoNotPinTheWriteAheadLog) {
  options_.replica_count = 3;
  start_cluster_for_appends(2 << 20, 1 << 20);
  commit_credits_after_a_gap();
  wait_until("a rewrite", [&] { return count_probe_hits("protocol.gap_suffix_rewritten") > 0; });
  world_.run_for(50ms);
  get_replica(2).crash();
  get_replica(2).start();
  ASSERT_TRUE(has_gap(2));
  wait_until("the end of the gap", [&] {
    EXPECT_LE(get_replica(2).get_node()->get_wal().get_retained_bytes(), 1u << 20);
    return !has_gap(2) || HasFailure();
  });
  set_read_time_per_byte({});
}

TEST_P(LogStreamScenario, FailoverWhileAZoneCatchesUpIsPrompt) {
  start_cluster_for_appends();
  for (const ReplicaIndex index : {3, 4}) get_replica(index).crash();
  append_entries_for(3s);
  set_read_time_per_byte(1us);
  for (const ReplicaIndex index : {3, 4}) get_replica(index).start();
  append_entries_for(300ms);
  EXPECT_EQ(count_probe_hits("protocol.gap_vote_started"), 0);
  get_replica(0).wipe_disk();
  const MonotonicTime start_time = world_.get_time();
  commit_credits(0, "alice", 5);
  EXPECT_LT(world_.get_time() - start_time, 100ms);
  ASSERT_TRUE(has_gap(3) || has_gap(4));

  // One replica is left with the prefix, and the next view needs the other two.
  cluster_->find_leader()->wipe_disk();
  set_read_time_per_byte({});
  EXPECT_EQ(read_balance(), 5);
}

// The pages arrive faster than the disks take them, so the write buffers never become empty.
TEST_P(LogStreamScenario, FailoverIsPromptWhileAZoneWritesPagesAtItsDiskLimit) {
  start_cluster_for_appends();
  for (const ReplicaIndex index : {3, 4}) get_replica(index).crash();
  append_entries_for(6s);
  for (const ReplicaIndex index : {3, 4}) {
    get_replica(index).start();
    get_replica(index).get_disk().set_write_time_per_byte(150ns);
  }
  append_entries_for(100ms);
  get_replica(0).crash();
  MonotonicTime start_time = world_.get_time();
  commit_credits(0, "alice", 1);
  EXPECT_LT(world_.get_time() - start_time, 200ms);
  // No commit waits for a full write buffer, which takes 80 ms.
  start_time = world_.get_time();
  commit_credits(0, "alice", 10);
  EXPECT_LT(world_.get_time() - start_time, 400ms);
  EXPECT_TRUE(has_gap(3) || has_gap(4));
  for (const ReplicaIndex index : {3, 4}) get_replica(index).get_disk().set_write_time_per_byte({});
}

// The entries after a gap stay in memory, here those of 1 s, until the fetch has filled the gap.
TEST_P(LogStreamScenario, KnownIssueCommitsSlowDownOnceTheEntriesAfterAGapFillTheirMemory) {
  options_.replica.protocol.max_uncommitted_bytes = 2 << 20;
  start_cluster_for_appends();
  for (const ReplicaIndex index : {3, 4}) get_replica(index).crash();
  append_entries_for(4s);
  set_read_time_per_byte(1us);
  for (const ReplicaIndex index : {3, 4}) get_replica(index).start();
  append_entries_for(300ms);
  get_replica(0).crash();
  const auto count_commits_for = [&](Duration duration) {
    const LogIndex commit_point = get_log(1).get_commit_point();
    append_entries_for(duration);
    return get_log(1).get_commit_point() - commit_point;
  };
  EXPECT_GT(count_commits_for(500ms), 300u);
  append_entries_for(700ms);
  const uint64_t commit_count = count_commits_for(500ms);
  EXPECT_GT(commit_count, 0u);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(commit_count, 300u), "commit_count");
  EXPECT_TRUE(has_gap(3) && has_gap(4));
  set_read_time_per_byte({});
  commit_credits(1, "alice", 1);
}

TEST_P(LogStreamScenario, CatchUpYieldsWhileTheMajorityHasAnExecutionBacklog) {
  // Returns the longest time of 1.1 s without a page.
  const auto measure_longest_pause = [&] {
    Duration pause{};
    Duration longest_pause{};
    for (int step = 0; step < 110; ++step) {
      const LogIndex commit_point = get_log(4).get_commit_point();
      append_entries_for(10ms);
      pause = get_log(4).get_commit_point() == commit_point ? pause + 10ms : 0ns;
      longest_pause = std::max(longest_pause, pause);
    }
    return longest_pause;
  };
  start_cluster_for_appends(8 << 20);
  get_replica(4).crash();
  append_entries_for(5s);
  const LogIndex missed_index = get_log(0).get_commit_point();
  for (const ReplicaIndex index : {1, 2, 3})
    get_replica(index).delay_storage_queue(ReplicaHost::kRequests, 10s);
  append_entries_for(600ms);
  get_replica(4).start();
  get_replica(4).get_disk().set_write_time_per_byte(100ns);
  EXPECT_THAT(measure_longest_pause(), testing::AllOf(testing::Gt(450ms), testing::Lt(950ms)));
  get_replica(1).repair_hardware();
  EXPECT_LT(measure_longest_pause(), 450ms);
  EXPECT_GT(get_log(4).get_commit_point().value, missed_index.value);
  get_replica(4).get_disk().set_write_time_per_byte({});
}

TEST_P(LogStreamScenario, LongGapIsStreamedWhileItIsStillInTheLeadersMemory) {
  start_cluster_for_appends(8 << 20);
  get_replica(4).crash();
  append_entries_for(1s);
  get_network().add_rule(
      {.types = kMessageTypes<PayloadReply>, .action = LinkRule::Action::kDelay, .delay = 40ms});
  get_replica(4).start();
  append_entries_for(700ms);
  EXPECT_GT(count_probe_hits("protocol.log_page_streamed"), 0);
  EXPECT_LT(get_replica(4).collect_metrics().at("replica_fetched_payloads_total"), 700);
  EXPECT_TRUE(is_ready(4));
}

TEST_WITH_BOTH_DISK_POLICIES(LogStreamScenario, ReplicaVotesBeforeItHasExecutedAndSurvivesPowerLoss,
                             testing::Values(1)) {
  options_.replica_count = 3;
  start_cluster();
  start_load_without_log_reads(2);
  ReplicaHost& subject = get_replica(2);
  subject.crash();
  advance_past_memory();
  subject.start();
  subject.get_disk().set_read_time_per_byte(10us);
  const LogIndex missed_index = get_log(0).get_commit_point();
  get_replica(1).crash();
  wait_until(
      "commits with the subject's votes",
      [&] { return get_log(0).get_commit_point() > missed_index + 300; }, 2s);
  EXPECT_LT(subject.get_status().executed_index + 500, missed_index);
  EXPECT_LT(subject.collect_metrics().at("replica_log_memory_bytes"),
            2 * options_.replica.protocol.log_memory_bytes);
  EXPECT_FALSE(is_ready(2));

  subject.lose_power();
  subject.get_disk().set_read_time_per_byte({});
  subject.start();
  EXPECT_GT(subject.get_status().commit_point, missed_index);
  expect_wait_and_confirm_disks();
  wait_until("the subject to be ready", [&] { return is_ready(2); });
  EXPECT_EQ(count_probe_hits("protocol.recovered"), 0);
  EXPECT_EQ(count_probe_hits("protocol.state_transfer_requested"), 0);
}

TEST_WITH_BOTH_DISK_POLICIES(LogStreamScenario, ReplicaThatHasExecutedItsLogLeadsAfterARestartOfAll,
                             testing::Values(1)) {
  start_three_replicas_with_long_log();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.lose_power();
  get_replica(0).start();
  world_.run_for(100ms);
  get_replica(1).start();
  // The backlog must last until the election, which a confirmation delays.
  get_replica(1).delay_storage_queue(
      ReplicaHost::kRequests, options_.replica.protocol.trust_rebooted_disks ? 300ms : 400ms);
  expect_wait_and_confirm_disks();
  EXPECT_EQ(wait_for_leader_after(View{}).get_index(), 0);
}

TEST_WITH_BOTH_DISK_POLICIES(LogStreamScenario, RestartedPeersKeepTheLogForAnAbsentReplica,
                             testing::Values(1)) {
  options_.replica_count = 3;
  start_cluster();
  start_load_without_log_reads(2);
  get_replica(2).crash();
  advance_past_memory();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).lose_power();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).start();
  expect_wait_and_confirm_disks();
  world_.run_for(500ms);
  get_replica(2).start();
  wait_until("replica 2 to be ready", [&] { return is_ready(2); });
  EXPECT_EQ(count_probe_hits("protocol.state_transfer_requested"), 0);
}

TEST_P(LogStreamScenario, TrimmedLogFallsBackToACheckpoint) {
  options_.replica.wal.catch_up_bytes = 0;
  start_cluster();
  start_load_without_log_reads(2);
  get_replica(4).crash();
  advance_past_memory();
  get_replica(4).start();
  wait_until("replica 4 to be ready", [&] { return is_ready(4); });
  EXPECT_GT(count_probe_hits("protocol.checkpoint_adopted"), 0);
}

TEST_P(LogStreamScenario, SourcesThatDropOnlyCallsDelayACheckpointByLessThanACallTimeout) {
  options_.replica.wal.catch_up_bytes = 0;
  start_cluster();
  start_load_without_log_reads(2);
  get_replica(4).crash();
  advance_past_memory();
  workload_->stop();
  const RuleId cut =
      get_network().add_rule({.sources = get_replica_mask(1, 2), .types = 0, .drops_calls = true});
  get_replica(4).start();
  const MonotonicTime start_time = world_.get_time();
  wait_until(
      "a checkpoint", [&] { return count_probe_hits("protocol.checkpoint_adopted") > 0; }, 6s);
  const Duration transfer_delay = world_.get_time() - start_time;
  EXPECT_LT(transfer_delay, 2s);
  get_network().remove_rule(cut);
}

}  // namespace
}  // namespace cidrel::simulation
