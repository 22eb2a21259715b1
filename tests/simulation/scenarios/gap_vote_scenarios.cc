// A replica acknowledges entries after a gap, and must keep them and its own log.

#include <gtest/gtest-spi.h>

#include "base/logging.h"
#include "node/fault_injector.h"
#include "protocol/membership/membership_change.h"
#include "simulation/scenarios/abandoned_writes.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class GapVoteScenario : public Scenario {
 protected:
  bool has_gap(ReplicaIndex index) {
    return get_replica(index).get_node()->get_replica().get_gap_suffix().get_anchor().has_value();
  }
  uint64_t count_missing_entries(ReplicaIndex index) {
    return get_replica(index).get_node()->get_history().get_missing_count();
  }

  // The entry fills a history segment and causes a checkpoint. Returns its position.
  int64_t append_large_entry() {
    const Bytes data(2 * options_.replica.storage.checkpoint_interval_bytes, 'x');
    return call_command(0, {"LOG.APPEND", "large", data}).position;
  }
  void damage_leader_history(int64_t last_position) {
    world_.run_for(200ms);
    std::vector<std::string> paths = get_replica(0).get_disk().list_files();
    std::erase_if(paths, [&](const std::string& path) {
      return !path.starts_with(fmt::format("/data/history/{:020}-", last_position));
    });
    ASSERT_EQ(paths.size(), 1u);
    const size_t size = get_replica(0).get_disk().get_content(paths.front()).size();
    get_replica(0).flip_bit(paths.front(), 8 * (size - 1));
  }

  // Replica 2 lacks entries that the leader's write-ahead log no longer has.
  void start_cluster_with_trimmed_log() {
    options_.replica_count = 3;
    options_.replica.wal.catch_up_bytes = 0;
    start_cluster();
    commit_credits(0, "alice", 1);
    wait_for_convergence();
    get_replica(2).crash();
    commit_credits(0, "alice", 999);
  }
  // Replica 2 then cannot fetch its gap.
  RuleId drop_calls_of_replica_2() {
    return get_network().add_rule(
        {.sources = get_replica_mask(2), .types = 0, .drops_calls = true});
  }
  // Returns the rule of drop_calls_of_replica_2().
  RuleId commit_after_gap() {
    get_replica(1).crash();
    world_.run_for(100ms);
    const RuleId rule = drop_calls_of_replica_2();
    get_replica(2).start();
    commit_credits(0, "alice", 5);
    EXPECT_TRUE(has_gap(2));
    return rule;
  }
  void expect_saved_gap_entries() {
    const std::string writes = read_abandoned_files(get_replica(2));
    for (int credit = 1001; credit <= 1005; ++credit)
      EXPECT_THAT(writes, testing::HasSubstr(fmt::format("\"credit-{}\"", credit)));
  }
};
INSTANTIATE_TEST_SUITE_P(, GapVoteScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(GapVoteScenario, TransferSkipsAHistoryGapBeforeTheAnchor) {
  start_cluster_with_trimmed_log();
  const int64_t position = append_large_entry();
  commit_credits(0, "alice", 100);
  ASSERT_NO_FATAL_FAILURE(damage_leader_history(position));
  get_network().remove_rule(commit_after_gap());
  wait_until("the end of the gap", [&] { return !has_gap(2); });

  // The view change needs the log of replica 2.
  get_replica(0).crash();
  get_replica(0).start();
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, 1105);
  EXPECT_GT(count_missing_entries(2), 0u);
}

TEST_P(GapVoteScenario, TransferSkipsAHistoryGapAlsoIfTheLeadersExecutionLagged) {
  start_cluster_with_trimmed_log();
  const int64_t position = append_large_entry();
  commit_credits(0, "alice", 100);
  ASSERT_NO_FATAL_FAILURE(damage_leader_history(position));
  get_replica(0).delay_storage_queue(ReplicaHost::kRequests, 300ms);
  for (int number = 0; number < 10; ++number) {
    send_command(0, {"LOG.APPEND", fmt::format("late-{}", number), Bytes(1000, 'x')});
    world_.run_for(5ms);
  }
  get_replica(1).crash();
  send_command(0, {"LOG.APPEND", "waiting", "x"});
  const RuleId rule = drop_calls_of_replica_2();
  get_replica(2).start();
  wait_until("a vote after the gap", [&] { return has_gap(2); });
  get_network().remove_rule(rule);
  wait_until("the end of the gap", [&] { return !has_gap(2); });
  wait_until("a gap in the history", [&] { return count_missing_entries(2) > 0; });
}

TEST_P(GapVoteScenario, TransferKeepsTheLastCopyOfAnEntryAfterTheAnchor) {
  start_cluster_with_trimmed_log();
  const RuleId rule = commit_after_gap();
  ASSERT_NO_FATAL_FAILURE(damage_leader_history(append_large_entry()));
  get_network().remove_rule(rule);
  world_.run_for(4 * kPeerCallTimeout);
  ASSERT_GT(count_probe_hits("protocol.state_transfer_requested"), 0u);
  EXPECT_EQ(count_probe_hits("storage.transfer_adopted"), 0u);
  // A known issue: the replica keeps that copy only by not catching up.
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_gap(2)), "has_gap");
  verifies_history_ = false;
}

TEST_P(GapVoteScenario, TransferSkipsAHistoryGapAfterTheEntriesThatItHolds) {
  start_cluster_with_trimmed_log();
  const RuleId rule = commit_after_gap();
  get_replica(2).crash();
  get_network().remove_rule(rule);
  get_replica(1).start();
  commit_credits(0, "alice", 300);
  const int64_t position = append_large_entry();
  commit_credits(0, "alice", 1000);
  get_replica(1).crash();
  ASSERT_NO_FATAL_FAILURE(damage_leader_history(position));
  get_replica(2).start();
  wait_until("the end of the gap", [&] { return !has_gap(2); });
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, 2305);
  EXPECT_GT(count_missing_entries(2), 0u);
}

TEST_P(GapVoteScenario, KnownIssueReplicaThatNeedsACheckpointVotesOnlyAfterItsTransfer) {
  options_.replica.storage.transfer.bytes_per_second = 1000;
  start_cluster_with_trimmed_log();
  world_.run_for(300ms);
  get_replica(2).start();
  wait_until("a transfer",
             [&] { return count_probe_hits("protocol.state_transfer_requested") > 0; });
  world_.run_for(1s);
  get_replica(1).crash();
  const Attempt& write = send_command(0, {"LEDGER.CREDIT", "waiting", "alice", "1"});
  world_.run_for(300ms);
  ASSERT_EQ(count_probe_hits("storage.transfer_adopted"), 0u);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(write.is_finished), "is_finished");
  verifies_history_ = false;
}

TEST_P(GapVoteScenario, EntriesAreAcknowledgedOnlyOnceDurable) {
  start_cluster_with_trimmed_log();
  commit_after_gap();
  get_replica(2).get_disk().stall_until(world_.get_time() + 200ms);
  const Attempt& write = send_command(0, {"LEDGER.CREDIT", "waiting", "alice", "1"});
  world_.run_for(190ms);
  EXPECT_FALSE(write.is_finished);
  wait_until("the commit", [&] { return write.is_finished; }, 50ms);
}

TEST_P(GapVoteScenario, PartOfTheFirstLogOfAViewIsNotAcknowledged) {
  options_.replica.protocol.ordering = Ordering::kLeader;
  start_cluster_with_trimmed_log();
  world_.run_for(100ms);
  get_network().add_rule({.sources = get_replica_mask(0, 1), .types = kMessageTypes<SyncAck>});
  commit_credits(0, "alice", 10);
  move_leadership_to(1);
  get_replica(0).crash();
  const ReplicaStatus leader = get_replica(1).get_status();
  ASSERT_GE(leader.last_index, leader.commit_point + 10);

  const BatchId last_batch_id = get_replica(1)
                                    .get_node()
                                    ->get_replica()
                                    .get_log()
                                    .get_keyed_batch(leader.last_index)
                                    .key.batch_id;
  const RuleId rule = get_network().add_rule(
      {.types = kMessageTypes<PayloadReply>, .predicate = [=](const Message& message) {
         return std::get<PayloadReply>(message).batch_id == last_batch_id;
       }});
  drop_calls_of_replica_2();
  get_replica(2).start();
  wait_until("a gap vote", [&] { return has_gap(2); });
  world_.run_for(50ms);
  EXPECT_EQ(get_replica(1).get_status().commit_point, leader.commit_point);
  get_network().remove_rule(rule);
  wait_until(
      "the commit", [&] { return get_replica(1).get_status().commit_point >= leader.last_index; },
      200ms);
}

// Without it, a restart could not tell this view from one that a rolled-back leader has reused.
TEST_P(GapVoteScenario, ViewEnteredAfterAGapIsStoredWithItsStart) {
  start_cluster_with_trimmed_log();
  move_leadership_to(1);
  move_leadership_to(0);
  const RuleId rule = commit_after_gap();
  get_network().add_rule({.types = kMessageTypes<ViewHistory>});
  const auto checksum = std::make_shared<std::optional<uint64_t>>();
  get_network().add_observer([=](HostIndex source, HostMask, const Message& message) {
    const auto* heartbeat = std::get_if<Heartbeat>(&message);
    if (source == 2 && heartbeat && heartbeat->state == ReplicaState::kNormal && !*checksum)
      *checksum = heartbeat->view_start_checksum;
  });
  get_network().remove_rule(rule);
  wait_until("replica 2 to follow", [&] { return checksum->has_value(); });
  EXPECT_NE(*checksum, 0u);
}

TEST_P(GapVoteScenario, CopyWhoseGapNoOtherCopyFillsAsksForAnAcceptedLoss) {
  verifies_history_ = false;
  options_.replica_count = 3;
  start_cluster();
  commit_credits(0, "alice", 1);
  wait_for_convergence();
  std::vector<DiskImage> images;
  for (const ReplicaIndex index : {0, 1})
    images.push_back(get_replica(index).get_disk().copy_image());
  get_replica(2).crash();
  commit_credits(0, "alice", 999);
  commit_after_gap();
  images.push_back(get_replica(2).get_disk().copy_image());
  get_network().remove_all_rules();
  for (const ReplicaIndex index : {0, 1, 2})
    get_replica(index).restore_disk(images[index], RestoreEvidence::kInodeNumbers);
  cluster_->abandon_served_logs();

  bool is_reported = false;
  const LogSink sink = get_log_sink();
  set_log_sink([&](LogLevel, std::string_view event, const auto&) {
    is_reported |= event == "copies_ambiguous";
  });
  cluster_->start_all();
  world_.run_for(3s);
  set_log_sink(sink);
  EXPECT_TRUE(is_reported);
  EXPECT_GE(get_replica(2).get_status().gap_last_index,
            get_replica(2).get_status().gap_anchor_index + 5);
  ASSERT_TRUE(cluster_->accept_loss());
}

TEST_P(GapVoteScenario, AcceptedLossKeepsTheEntriesAfterAGapThatItsSourceFills) {
  start_cluster_with_trimmed_log();
  world_.run_for(200ms);
  commit_after_gap();
  get_replica(0).wipe_disk();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).start();
  get_network().isolate_hosts(get_replica_mask(2));
  world_.run_for(1s);
  const Replica& source = get_replica(1).get_node()->get_replica();
  LossPlan plan{.view = Quorums(3).get_next_view_of(1, View{uint64_t{1} << kEpochShift}),
                .lineage = {.id = make_log_id(1)}};
  plan.lineage.add_replaced_log(source.get_log_id());
  const GapSuffix& suffix = get_replica(2).get_node()->get_replica().get_gap_suffix();
  for (LogPoint point = source.get_log().get_point(source.get_log().get_last_index());
       point.index < suffix.get_last_index(); point = plan.gap_pages.back().range.last) {
    const Result<LogPage> page = suffix.read_page(point, /*max_bytes=*/1);
    ASSERT_TRUE(page);
    plan.gap_pages.push_back(*page);
  }
  LossPlan broken_plan = plan;
  broken_plan.gap_pages.erase(broken_plan.gap_pages.begin());
  EXPECT_FALSE(get_replica(1).accept_loss(broken_plan));

  verifies_history_ = false;
  cluster_->mark_log_unrelated(plan.lineage.id);
  ASSERT_TRUE(get_replica(1).accept_loss(plan));
  plan.gap_pages.clear();
  ASSERT_TRUE(get_replica(0).accept_loss(plan));
  wait_until("the kept credits",
             [&] { return get_replica(0).get_status().commit_position == Position{1005}; });
}

TEST_P(GapVoteScenario, ReplicaThatMissedAnAcceptedLossSavesTheEntriesAfterItsGap) {
  verifies_history_ = false;
  start_cluster_with_trimmed_log();
  const RuleId rule = commit_after_gap();
  get_replica(2).crash();
  get_network().remove_rule(rule);
  get_replica(0).wipe_disk();
  for (const ReplicaIndex index : {0, 1}) get_replica(index).start();
  world_.run_for(1s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(1s);
  get_replica(2).start();
  wait_for_convergence();
  expect_saved_gap_entries();
}

TEST_P(GapVoteScenario, CopiedDiskSavesTheEntriesAfterItsGapAlthoughItCrashesWhileFull) {
  start_cluster_with_trimmed_log();
  const RuleId rule = commit_after_gap();
  get_replica(2).restore_disk(get_replica(2).get_disk().copy_image(),
                              RestoreEvidence::kInodeNumbers);
  get_network().remove_rule(rule);
  get_replica(1).start();
  get_replica(2).start();
  get_replica(2).limit_free_space(0);
  wait_until("the recovery to be recorded",
             [&] { return !get_replica(2).read_stored_metadata().is_complete(); });
  get_replica(2).crash();
  cluster_->heal();
  wait_for_convergence();
  expect_saved_gap_entries();
}

TEST_P(GapVoteScenario, ReplicaSavesTheEntriesAfterItsGapBeforeItEntersAForcedGeneration) {
  start_cluster_with_trimmed_log();
  commit_after_gap();
  get_replica(0).crash();
  Membership forced = *plan_forced_voters(cluster_->get_membership(), {"r0", "r1", "r2"}, 1, 1);
  forced.log_ids = {get_replica(2).get_status().lineage.id};
  ASSERT_TRUE(get_replica(2).force_membership(forced));
  world_.run_for(10ms);
  expect_saved_gap_entries();
  cluster_->set_membership(get_replica(0).get_membership());
}

TEST_P(GapVoteScenario, RebootedReplicaDoesNotVote) {
  start_cluster_with_trimmed_log();
  drop_calls_of_replica_2();
  get_replica(2).lose_power();
  get_replica(2).start();
  wait_until("the registration",
             [&] { return get_replica(2).get_status().disk_state == DiskState::kRegistered; });
  get_replica(1).crash();
  const Attempt& write = send_command(0, {"LEDGER.CREDIT", "waiting", "alice", "1"});
  world_.run_for(1s);
  EXPECT_FALSE(write.is_finished || has_gap(2));
}

// Replica 1 has acknowledged the anchor, and never learned of its commit.
TEST_P(GapVoteScenario, ViewChangeWaitsUntilAHolderThatMissedTheCommitFillsTheGap) {
  options_.replica_count = 3;
  options_.replica.protocol.ordering = Ordering::kLeader;
  start_cluster();
  get_replica(2).crash();
  commit_credits(0, "alice", 1000);
  const LogIndex anchor_index = get_replica(0).get_status().last_index;
  ASSERT_LT(get_replica(1).get_status().commit_point, anchor_index);
  const RuleId rule = commit_after_gap();
  get_replica(0).wipe_disk();
  get_replica(1).start();
  // Neither contiguous log has the last five credits.
  world_.run_for(1s);
  ASSERT_EQ(cluster_->find_leader(), nullptr);
  get_network().remove_rule(rule);
  wait_until("the end of the gap", [&] { return !has_gap(2); });
  EXPECT_EQ(call_command(0, {"LEDGER.BALANCE", "alice"}).balance, 1005);
}

// The leader suspects itself while it has no majority.
TEST_P(GapVoteScenario, LaggingReplicaThatRestoresTheMajorityDoesNotTakeOver) {
  options_.replica_count = 3;
  options_.replica.protocol.log_memory_bytes = 16 << 20;
  start_cluster();
  get_replica(2).crash();
  commit_credits(0, "alice", 1000);
  get_replica(1).crash();
  const Attempt& write = send_command(0, {"LEDGER.CREDIT", "waiting", "alice", "1"});
  world_.run_for(1s);
  get_replica(2).start();
  wait_until("the commit", [&] { return write.is_finished; }, 200ms);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(GapVoteScenario, FollowersThatReturnFromAPartitionDoNotTakeOver) {
  options_.replica.protocol.log_memory_bytes = 16 << 20;
  start_cluster();
  std::vector<RuleId> rules;
  for (const ReplicaIndex index : {3, 4})
    rules.push_back(get_network().isolate_hosts(get_replica_mask(index)));
  commit_credits(0, "alice", 1000);
  for (const ReplicaIndex index : {1, 2}) get_replica(index).crash();
  const Attempt& write = send_command(0, {"LEDGER.CREDIT", "waiting", "alice", "1"});
  world_.run_for(1s);
  for (const RuleId rule : rules) get_network().remove_rule(rule);
  wait_until("the commit", [&] { return write.is_finished; }, 200ms);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

}  // namespace
}  // namespace cidrel::simulation
