// Lost, old, damaged, failing and full disks, and power loss.

#include <algorithm>

#include "simulation/old_disk_tracker.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

using testing::HasSubstr;

// X is on replicas 0, 1 and 2 only. Replica 2 loses it, and the other two are cut off.
class LostCopyScenario : public Scenario {
 protected:
  static constexpr ByteView kRequestId = "request-id-of-x";

  void commit_on_three_replicas() {
    get_network().add_rule({.destinations = get_replica_mask(3, 4),
                            .types = kAllMessageTypes & ~kMessageTypes<Heartbeat>});
    ASSERT_EQ(call_command(0, {"LEDGER.CREDIT", kRequestId, "alice", "10"}).status, "ok");
  }

  void expect_refusal_then_repair() {
    get_network().remove_all_rules();
    const RuleId partition = get_network().isolate_hosts(get_replica_mask(0, 1));
    ASSERT_LT(get_replica(3).get_status().last_index, get_replica(0).get_status().last_index);
    get_replica(2).start();
    const Attempt& read = send_command(1, {"LEDGER.BALANCE", "alice"});
    world_.run_for(2s);
    EXPECT_FALSE(read.is_finished);
    EXPECT_EQ(get_replica(2).get_status().state, ReplicaState::kRecovering);
    get_network().remove_rule(partition);
    EXPECT_EQ(parse_reply(wait_for_reply(read)).balance, 10);
  }
};
INSTANTIATE_TEST_SUITE_P(, LostCopyScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(LostCopyScenario, S10_WipedDisk) {
  start_cluster();
  commit_on_three_replicas();
  get_replica(2).wipe_disk();
  expect_refusal_then_repair();
}

TEST_P(LostCopyScenario, S10_OldDisk) {
  start_cluster();
  commit_credits(0, "bob", 3);
  OldDiskTracker old_disks(*cluster_);
  old_disks.take_image(get_replica(2));
  commit_on_three_replicas();
  world_.run_for(500ms);
  ASSERT_TRUE(old_disks.restore_image(get_replica(2)));
  expect_refusal_then_repair();
  EXPECT_EQ(count_probe_hits("protocol.old_disk_detected"), 1u);
}

TEST_P(LostCopyScenario, S10_DiskFormattedByMistake) {
  start_cluster();
  commit_on_three_replicas();
  world_.run_for(500ms);
  get_replica(2).format_disk();
  expect_refusal_then_repair();
}

// The damaged record is in the last write of the log, where it could pass for a torn one.
TEST_P(LostCopyScenario, S10_FlippedBit) {
  start_cluster();
  commit_on_three_replicas();
  ReplicaHost& replica = get_replica(2);
  replica.crash();
  for (const std::string& path : replica.get_disk().list_files()) {
    const size_t offset = replica.get_disk().get_content(path).find(kRequestId);
    if (offset != Bytes::npos) replica.flip_bit(path, 8 * offset);
  }
  ASSERT_EQ(replica.get_loss_count(), 1u);
  expect_refusal_then_repair();
}

TEST_P(Scenario, S11_PowerLossOnAllLosesNothingWithDiskDurability) {
  start_cluster();
  start_load();
  for (int round = 0; round < 10; ++round) {
    wait_until("unflushed records on the leader", [&] {
      const ReplicaHost* leader = cluster_->find_leader();
      return leader && leader->get_node()->get_wal().get_flushed_sequence() <
                           leader->get_node()->get_wal().get_last_sequence();
    });
    for (ReplicaHost& replica : cluster_->get_replicas()) replica.lose_power();
    for (ProxyHost& proxy : cluster_->get_proxies()) proxy.crash();
    cluster_->start_all();
    ASSERT_TRUE(workload_->require_progress(100, 2s));
  }
  EXPECT_EQ(count_probe_hits("protocol.recovered"), 0u);
}

TEST_P(Scenario, S11_PowerLossOnAllIsRefusedWithMemoryDurability) {
  options_.replica.durability = Durability::kMemory;
  verifies_history_ = false;
  start_cluster();
  start_load();
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.lose_power();
  cluster_->start_all();
  world_.run_for(10ms);
  EXPECT_EQ(workload_->measure_longest_gap(3s), 3s);
  for (const ReplicaHost& replica : cluster_->get_replicas()) {
    EXPECT_THAT(replica.get_status().reason, HasSubstr("accept-loss"));
  }
  EXPECT_THAT(wait_for_reply(send_command(0, {"LOG.TAIL"})).reply, HasSubstr("complete"));
}

TEST_P(Scenario, S11_CrashOfAllProcessesLosesNothingWithMemoryDurability) {
  options_.replica.durability = Durability::kMemory;
  start_cluster();
  start_load();
  for (int round = 0; round < 10; ++round) {
    wait_until("records that are acknowledged and not flushed", [&] {
      return std::ranges::all_of(cluster_->get_replicas(), [](const ReplicaHost& replica) {
        const WriteAheadLog& wal = replica.get_node()->get_wal();
        return wal.get_flushed_sequence() < wal.get_durable_sequence();
      });
    });
    for (Host* host : cluster_->get_hosts()) host->crash();
    cluster_->start_all();
    ASSERT_TRUE(workload_->require_progress(100, 2s));
  }
  EXPECT_EQ(count_probe_hits("protocol.recovered"), 0u);
}

// The followers hold entries whose commit only the leader knows of, and which it has trimmed.
TEST_P(Scenario, FollowersKeepEntriesThatTheLeaderHasCheckpointed) {
  options_.replica.storage.checkpoint_interval_bytes = 1;
  options_.replica.protocol.log_memory_bytes = 1;
  start_cluster();
  const RuleId rule = get_network().add_rule(
      {.types = kMessageTypes<Sync, Heartbeat>, .predicate = [](const Message& message) {
         const auto* sync = std::get_if<Sync>(&message);
         return sync ? sync->commit_point.value > 0 : std::get<Heartbeat>(message).is_leading;
       }});
  call_command(0, {"LEDGER.CREDIT", "x", "alice", "10"});
  const ReplicaLog& log = get_replica(0).get_node()->get_replica().get_log();
  wait_until("the leader to trim X", [&] { return log.get_base_index().value > 0; });
  ASSERT_EQ(get_replica(1).get_status().commit_point, LogIndex{0});
  get_replica(0).crash();
  get_network().remove_rule(rule);
  get_replica(0).start();

  wait_for_convergence();
  EXPECT_EQ(count_probe_hits("protocol.checkpoint_adopted"), 0u);
}

TEST_P(Scenario, S12_ReplicaNeverAcknowledgesAFailedSync) {
  start_cluster();
  world_.run_for(500ms);
  // X needs replica 2 for its majority.
  get_network().isolate_hosts(get_replica_mask(3, 4));
  ReplicaHost& replica = get_replica(2);
  replica.get_disk().fail_next_sync();
  const Attempt& attempt = send_command(0, {"LEDGER.CREDIT", "x", "alice", "10"});
  wait_until("replica 2 to exit", [&] { return !replica.is_running(); });
  ASSERT_EQ(replica.get_disk().get_failure_count(), 1u);
  const RuleId isolation = get_network().isolate_hosts(replica.get_host_mask());
  world_.run_for(200ms);
  ASSERT_TRUE(replica.is_running());
  ASSERT_LT(replica.get_status().last_index, get_replica(0).get_status().last_index);
  EXPECT_FALSE(attempt.is_finished);
  get_network().remove_rule(isolation);
  EXPECT_EQ(parse_reply(wait_for_reply(attempt)).balance, 10);
}

TEST_P(Scenario, S13_ReplicaRejoinsAfterItsDiskWasFullThroughTwoCheckpoints) {
  start_cluster();
  start_load();
  ReplicaHost& replica = get_replica(2);
  replica.limit_free_space(0);
  // The disk stays full although the replica deletes spare log segments.
  replica.get_disk().set_capacity(0);
  const auto get_checkpoint_index = [](const ReplicaHost& host) {
    return host.get_node()->get_application().get_checkpoint().point.index;
  };
  // The replica frees files of its own, and another writer takes that space at once.
  const auto wait_with_full_disk = [&](std::string_view goal,
                                       const std::function<bool()>& condition) {
    wait_until(goal, [&] {
      replica.limit_free_space(0);
      return condition();
    });
  };
  const uint64_t target_count = workload_->get_acknowledged_count() + 500;
  wait_with_full_disk("500 commits",
                      [&] { return workload_->get_acknowledged_count() >= target_count; });
  const LogIndex stuck_index = get_checkpoint_index(replica);
  for (int count = 0; count < 2; ++count) {
    const LogIndex index = get_checkpoint_index(get_replica(0));
    wait_with_full_disk("a checkpoint",
                        [&] { return get_checkpoint_index(get_replica(0)) > index; });
  }
  ASSERT_EQ(get_checkpoint_index(replica), stuck_index);

  replica.limit_free_space(std::nullopt);
  const LogIndex target = get_replica(0).get_status().commit_point;
  wait_until("replica 2 to catch up", [&] { return get_checkpoint_index(replica) > target; });
  EXPECT_EQ(replica.get_start_count(), 1u);
}

TEST_P(Scenario, FullLeaderDoesNotBlockAMajorityWithSpace) {
  options_.replica.storage.disk_reserve_bytes = 256 << 10;
  start_cluster();
  get_replica(4).crash();
  // Replica 3 learns of view 1 from the others, but cannot copy the log of its leader.
  get_network().partition_hosts(get_replica_mask(1), get_replica_mask(3));
  move_leadership_to(1);
  get_replica(1).limit_free_space(200 << 10);
  world_.run_for(2s);
  ASSERT_EQ(cluster_->find_leader(), &get_replica(1));
  ASSERT_FALSE(get_replica(1).get_node()->get_application().has_space());
  ASSERT_EQ(get_replica(3).get_status().state, ReplicaState::kViewChange);
  commit_credits(0, "alice", 3);
}

}  // namespace
}  // namespace cidrel::simulation
