// Stalls that a new leader would not cure cause no series of view changes.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class FailureDetectionScenario : public Scenario {
 protected:
  void start_loaded_cluster(Durability durability) {
    options_.replica.durability = durability;
    start_cluster();
    start_load_without_log_reads();
  }
  void stall_all_disks(Duration duration) {
    // The leader's stall ends last.
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      replica.get_disk().stall_until(world_.get_time() + duration - replica.get_index() * 20ms);
    }
  }
  void expect_one_view_through_shared_stalls() {
    for (int round = 0; round < 3; ++round) {
      stall_all_disks(2s);
      world_.run_for(2s);
      ASSERT_TRUE(workload_->require_progress(100, 1s));
    }
    EXPECT_EQ(cluster_->get_view_count(), 1u);
  }
  // Like a hypervisor that stops serving the network device, while the machine runs on.
  void stall_network_of_leader(Duration duration) {
    const RuleId rule = get_network().add_rule({.sources = cluster_->find_leader()->get_host_mask(),
                                                .action = LinkRule::Action::kHoldUntilRemoval,
                                                .is_bidirectional = true});
    const Attempt& attempt = send_command(0, {"LEDGER.BALANCE", "alice"});
    world_.run_for(duration);
    get_network().remove_rule(rule);
    wait_for_reply(attempt);
  }
  Duration measure_failover() {
    cluster_->find_leader()->crash();
    const MonotonicTime start_time = world_.get_time();
    call_command(0, {"LEDGER.BALANCE", "alice"});
    return world_.get_time() - start_time;
  }
};
INSTANTIATE_TEST_SUITE_P(, FailureDetectionScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(FailureDetectionScenario, LeaderStaysWhileAllDisksStallWithMemoryDurability) {
  start_loaded_cluster(Durability::kMemory);
  expect_one_view_through_shared_stalls();
}

TEST_P(FailureDetectionScenario, LeaderStaysWhileAllDisksStallWithDiskDurability) {
  start_loaded_cluster(Durability::kDisk);
  expect_one_view_through_shared_stalls();
}

TEST_P(FailureDetectionScenario, LeadersDoNotResignInTurnWhileAllDisksAreSlow) {
  start_loaded_cluster(Durability::kMemory);
  for (const Duration latency : {100ms, 300ms, 700ms}) {
    for (ReplicaHost& replica : cluster_->get_replicas()) {
      replica.get_disk().set_latency(latency, latency / 10);
    }
    world_.run_for(15s);
  }
  EXPECT_EQ(cluster_->get_view_count(), 1u);
  for (ReplicaHost& replica : cluster_->get_replicas()) replica.get_disk().set_latency(50us, 10us);
}

TEST_P(FailureDetectionScenario, LeaderResignsIfOnlyItsDiskStallsWithMemoryDurability) {
  start_loaded_cluster(Durability::kMemory);
  get_replica(0).get_disk().stall_until(world_.get_time() + 3s);
  EXPECT_LT(workload_->measure_longest_gap(1200ms), 600ms);
  EXPECT_FALSE(get_replica(0).get_status().is_leader);
}

TEST_P(FailureDetectionScenario, LeaderResignsIfItsStallOutlastsASharedOne) {
  start_loaded_cluster(Durability::kDisk);
  stall_all_disks(1s);
  get_replica(0).get_disk().stall_until(world_.get_time() + 10s);
  wait_until("a new leader", [&] { return cluster_->get_view_count() > 1; }, 2s);
}

TEST_P(FailureDetectionScenario, RecurringSilencesStopChangingTheLeader) {
  start_cluster();
  for (int round = 0; round < 8; ++round) {
    stall_network_of_leader(100ms);
    world_.run_for(15s);
  }
  EXPECT_LE(cluster_->get_view_count(), 3u);
  EXPECT_LT(measure_failover(), 220ms);
}

TEST_P(FailureDetectionScenario, SilenceOfAReplacedLeaderRaisesTheTimeoutForItsSuccessor) {
  start_cluster();
  for (int round = 0; round < 2; ++round) {
    stall_network_of_leader(100ms);
    world_.run_for(100ms);
  }
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

TEST_P(FailureDetectionScenario, FailoverStaysFastAfterOneSilenceAndAfterRestarts) {
  start_cluster();
  stall_network_of_leader(100ms);
  world_.run_for(10s);
  for (int round = 0; round < 4; ++round) {
    EXPECT_LT(measure_failover(), 40ms);
    world_.run_for(50ms);
    cluster_->start_all();
    world_.run_for(2s);
  }
}

TEST_P(FailureDetectionScenario, FollowersRelayNothingToASilentLeader) {
  start_loaded_cluster(Durability::kDisk);
  // Without each other's heartbeats, the followers cannot change the view.
  const HostMask followers = get_replica_mask(1, 2, 3, 4);
  get_network().partition_hosts(followers, followers);
  const RuleId relays = get_network().add_rule({.types = kMessageTypes<Relayed>});
  get_replica(0).pause_for(300ms);
  world_.run_for(100ms);
  const uint64_t relay_count = get_network().get_match_count(relays);
  ASSERT_GT(relay_count, 0u);
  world_.run_for(190ms);
  EXPECT_EQ(get_network().get_match_count(relays), relay_count);
}

}  // namespace
}  // namespace cidrel::simulation
