// Handovers that must make progress before they repeat, and those that must not wait.

#include <gtest/gtest-spi.h>

#include <algorithm>

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class HandoverScenario : public Scenario {
 protected:
  void delay_messages_to(HostMask destinations) {
    get_network().add_rule(
        {.destinations = destinations, .action = LinkRule::Action::kDelay, .delay = 20ms});
  }
  void start_loaded_cluster() {
    options_.replica.protocol.leader_timeout = 200ms;
    start_cluster();
    start_load_without_log_reads(2);
  }
  void damage_request_id_files(ReplicaIndex index, uint64_t bit_index) {
    ReplicaHost& replica = get_replica(index);
    for (const std::string& path : replica.get_disk().list_files()) {
      if (path.find("/checkpoint/dedup-") != std::string::npos &&
          replica.get_disk().get_content(path).size() > 100) {
        replica.flip_bit(path, bit_index);
      }
    }
  }
  // Damages files until replica `index` has paused execution to replace its checkpoint.
  void damage_checkpoint_until_pause(ReplicaIndex index) {
    const uint64_t pause_count = count_probe_hits("scrubber.execution_paused");
    const auto has_paused = [&] {
      return count_probe_hits("scrubber.execution_paused") > pause_count;
    };
    for (int attempt = 0; attempt < 20 && !has_paused(); ++attempt) {
      damage_request_id_files(index, 300 + attempt);
      for (int step = 0; step < 500 && !has_paused(); ++step) world_.run_for(1ms);
    }
    ASSERT_TRUE(has_paused());
  }
  void wait_until_all_are_ready() {
    const auto is_ready = [](ReplicaHost& replica) {
      return replica.is_normal() && replica.get_status().reason.empty();
    };
    wait_until(
        "all replicas to be ready",
        [&] { return std::ranges::all_of(cluster_->get_replicas(), is_ready); }, 3s);
  }
};
INSTANTIATE_TEST_SUITE_P(, HandoverScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(HandoverScenario, SlowLeaderKeepsItsViewUntilTheSuccessorFollows) {
  options_.replica.protocol.leader_timeout = 1s;
  options_.replica.protocol.slow_leader_timeout = 20ms;
  start_cluster();
  delay_messages_to(get_replica_mask(1));
  world_.run_for(3s);
  const RuleId syncs =
      get_network().add_rule({.sources = get_replica_mask(1), .types = kMessageTypes<Sync>});
  ASSERT_TRUE(get_replica(0).transfer_leadership(1));
  wait_until("replica 1 to lead", [&] {
    return get_replica(1).get_status().is_leader || cluster_->get_view_count() > 2;
  });
  world_.run_for(300ms);
  EXPECT_EQ(count_probe_hits("leadership.slow_leader_replaced"), 0u);

  get_network().remove_rule(syncs);
  wait_until("a handover", [&] { return cluster_->get_view_count() > 2; }, 1s);
}

// The predecessor's link stays slow, so its delay is not that of any leader.
TEST_P(HandoverScenario, SuccessorWhoseLinkSlowsDownAtOnceHandsOverToo) {
  start_loaded_cluster();
  delay_messages_to(get_replica_mask(0));
  delay_messages_to(wait_for_leader_after(View{}).get_host_mask());
  world_.run_for(6s);
  EXPECT_EQ(cluster_->get_view_count(), 3u);
}

TEST_P(HandoverScenario, SuccessorWhoseLinkBecomesLossyAtOnceHandsOverToo) {
  const auto add_loss = [&](HostMask hosts) {
    get_network().add_rule({.destinations = hosts, .probability = 0.3, .is_bidirectional = true});
  };
  start_loaded_cluster();
  add_loss(get_replica_mask(0));
  add_loss(wait_for_leader_after(View{}).get_host_mask());
  world_.run_for(10s);
  EXPECT_EQ(cluster_->get_view_count(), 3u);
}

// Only a third leader could tell this from a quota that every leader reaches.
TEST_P(HandoverScenario, KnownIssueSuccessorWithTheSameCpuQuotaKeepsItsView) {
  start_loaded_cluster();
  for (int period = 0; period < 80; ++period) {
    for (const ReplicaIndex index : {0, 1}) {
      if (get_replica(index).get_status().is_leader) get_replica(index).pause_for(70ms);
    }
    world_.run_for(100ms);
  }
  const uint64_t view_count = cluster_->get_view_count();
  ASSERT_GE(view_count, 2u);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(view_count, 3u), "view_count");
}

TEST_P(HandoverScenario, LeaderHandsOverBeforeItPausesToReplaceItsCheckpoint) {
  start_loaded_cluster();
  world_.run_for(1s);
  damage_checkpoint_until_pause(0);
  EXPECT_FALSE(get_replica(0).get_status().is_leader);
  world_.run_for(2s);
  wait_until_all_are_ready();
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

TEST_P(HandoverScenario, LeadershipStopsMovingIfEveryReplicaMustReplaceItsCheckpoint) {
  options_.replica_count = 3;
  // No replacement finishes, and without a load, no merge reads or removes a damaged file.
  options_.replica.storage.transfer.bytes_per_second = 1;
  verifies_history_ = false;
  start_cluster();
  commit_credits(0, "alice", 300);
  world_.run_for(1s);
  for (const ReplicaIndex index : {0, 1, 2}) damage_request_id_files(index, 300);
  world_.run_for(3s);
  EXPECT_GE(cluster_->get_view_count(), 2u);
  EXPECT_LE(cluster_->get_view_count(), 4u);
}

TEST_P(HandoverScenario, KnownIssueSecondLeadershipOfADamagedReplicaPausesExecution) {
  options_.replica_count = 3;
  // The first round of the replacement outlasts both view changes.
  options_.replica.storage.transfer.bytes_per_second = 6000;
  verifies_history_ = false;
  start_cluster();
  commit_credits(0, "alice", 300);
  world_.run_for(1s);
  // While replica 2 is down, each handover has one possible successor.
  get_replica(2).crash();
  world_.run_for(300ms);
  damage_request_id_files(0, 300);
  ReplicaHost& successor = wait_for_leader_after(View{});
  wait_until("replica 0 to follow", [&] { return get_replica(0).is_normal(); });
  world_.run_for(100ms);
  ASSERT_TRUE(successor.transfer_leadership(std::nullopt));
  wait_until("replica 0 to lead again", [&] { return get_replica(0).get_status().is_leader; });
  get_replica(2).start();
  wait_until("replica 2 to follow", [&] { return get_replica(2).is_normal(); });
  // The checkpoint that is being copied becomes outdated.
  commit_credits(0, "alice", 1);

  ASSERT_EQ(count_probe_hits("scrubber.execution_paused"), 0u);
  wait_until("a pause", [&] { return count_probe_hits("scrubber.execution_paused") > 0; }, 30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(get_replica(0).get_status().is_leader), "is_leader");
}

TEST_P(HandoverScenario, TransferAndRestartUnderLoadTakeOneViewEachAndEndReady) {
  options_.replica_count = 3;
  start_loaded_cluster();
  wait_until_all_are_ready();
  ASSERT_TRUE(get_replica(0).transfer_leadership(std::nullopt));
  ReplicaHost& leader = wait_for_leader_after(View{});
  wait_until_all_are_ready();
  EXPECT_EQ(cluster_->get_view_count(), 2u);

  const View view = leader.get_status().view;
  leader.crash();
  wait_for_leader_after(view);
  world_.run_for(500ms);
  leader.start();
  wait_until_all_are_ready();
  world_.run_for(1s);
  EXPECT_EQ(cluster_->get_view_count(), 3u);
}

}  // namespace
}  // namespace cidrel::simulation
