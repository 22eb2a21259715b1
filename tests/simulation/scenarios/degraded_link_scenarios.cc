// Leaders and routes that are degraded, but never silent for a timeout.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class DegradedLinkScenario : public Scenario {
 protected:
  RuleId add_delay(HostMask sources, HostMask destinations, Duration delay) {
    return get_network().add_rule({.sources = sources,
                                   .destinations = destinations,
                                   .action = LinkRule::Action::kDelay,
                                   .delay = delay});
  }

  // The link to the leader is that of proxy 0 with seed 1, and otherwise that of every node.
  void start_cluster_with_degraded_link(Duration delay) {
    start_cluster();
    const HostMask sources = GetParam() == 1 ? get_proxy_mask(0) : kAllHosts;
    // The failure detectors adapt to a delay that grows gradually.
    for (int step = 0; step < delay / 10ms; ++step) {
      add_delay(sources, get_replica_mask(0), 10ms);
      commit_credits(0, "alice", 5);
      world_.run_for(300ms);
    }
    get_network().add_rule(
        {.sources = sources, .destinations = get_replica_mask(0), .probability = 0.15});
  }

  // Each period of 100 ms, the replicas for which `is_limited` holds run for only 30 ms.
  void run_with_cpu_quota(Duration duration, const std::function<bool(ReplicaHost&)>& is_limited) {
    for (int period = 0; period < duration / 100ms; ++period) {
      for (ReplicaHost& replica : cluster_->get_replicas()) {
        if (is_limited(replica)) replica.pause_for(70ms);
      }
      world_.run_for(100ms);
    }
  }
  // The failure detector has adapted to the pauses, as it does after a few false alarms.
  void start_loaded_cluster() {
    options_.replica.protocol.leader_timeout = 200ms;
    start_cluster();
    start_load_without_log_reads(2);
  }
  void expect_one_handover_within(Duration timeout) {
    wait_until("a new leader", [&] { return cluster_->get_view_count() > 1; }, timeout);
    EXPECT_LT(workload_->measure_longest_gap(2s), 50ms);
    EXPECT_EQ(cluster_->get_view_count(), 2u);
  }

  // Returns the time that 20 commits take, one after the other.
  Duration measure_commits(uint32_t proxy_index) {
    const MonotonicTime start_time = world_.get_time();
    commit_credits(proxy_index, "alice", 20);
    return world_.get_time() - start_time;
  }
};
INSTANTIATE_TEST_SUITE_P(, DegradedLinkScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

// Replica 1 would be the first relay, but is behind the same link.
TEST_P(DegradedLinkScenario, ProxyRelaysAroundACongestedLinkToTheLeader) {
  start_cluster();
  start_load_without_log_reads(2);
  const HostMask zone = get_replica_mask(0, 1);
  add_delay(get_proxy_mask(0), zone, 500ms);
  get_network().add_rule({.sources = get_proxy_mask(0), .destinations = zone, .probability = 0.1});
  commit_credits(0, "alice", 8);
  world_.run_for(2s);
  EXPECT_LT(measure_commits(0), 500ms);
  EXPECT_EQ(cluster_->get_view_count(), 1u);

  get_network().remove_all_rules();
  world_.run_for(1s);
  const uint64_t relayed_count = count_probe_hits("protocol.reply_relayed");
  commit_credits(0, "alice", 5);
  EXPECT_EQ(count_probe_hits("protocol.reply_relayed"), relayed_count);
}

TEST_P(DegradedLinkScenario, LeaderWithLossyAndSlowLinksIsReplaced) {
  start_cluster();
  const HostMask zone = get_replica_mask(0, 3);
  add_delay(zone, get_replica_mask(2), 2s);
  world_.run_for(6s);
  ASSERT_EQ(cluster_->get_view_count(), 1u);
  start_load_without_log_reads(2);
  get_network().add_rule(
      {.sources = zone, .destinations = get_replica_mask(1, 4), .probability = 0.7});
  // Replica 3 may lead for a second first, if it notices the loss later than replica 0.
  wait_until(
      "a leader in another zone",
      [&] {
        const ReplicaHost* leader = cluster_->find_leader();
        return leader != nullptr && !contains_replica(zone, leader->get_index());
      },
      2500ms);
  const uint64_t view_count = cluster_->get_view_count();
  EXPECT_LE(view_count, 3u);
  EXPECT_LT(measure_commits(0), 50ms);
  EXPECT_LT(workload_->measure_longest_gap(2s), 100ms);
  EXPECT_EQ(cluster_->get_view_count(), view_count);
}

TEST_P(DegradedLinkScenario, LinkWithModerateDelayAndLossIsAvoided) {
  start_cluster_with_degraded_link(200ms);
  EXPECT_LT(measure_commits(0), 500ms);
}

TEST_P(DegradedLinkScenario, LinkWithShortDelayAndLittleLossIsAvoided) {
  start_cluster_with_degraded_link(80ms);
  commit_credits(0, "alice", 40);
  EXPECT_LT(measure_commits(0), 500ms);
}

TEST_P(DegradedLinkScenario, LeaderBehindAFullQueueHandsOverWithinASecond) {
  start_loaded_cluster();
  add_delay(kAllHosts, get_replica_mask(0), 20ms);
  expect_one_handover_within(1s);
}

TEST_P(DegradedLinkScenario, LeaderWithModerateLossHandsOver) {
  start_loaded_cluster();
  get_network().add_rule({.destinations = get_replica_mask(0), .probability = 0.3});
  expect_one_handover_within(3s);
}

TEST_P(DegradedLinkScenario, LeaderWithSlowFlushesHandsOver) {
  start_loaded_cluster();
  get_replica(0).get_disk().set_latency(20ms, 100us);
  expect_one_handover_within(1500ms);
}

TEST_P(DegradedLinkScenario, LeaderWithACpuQuotaHandsOver) {
  start_loaded_cluster();
  run_with_cpu_quota(1200ms, [](ReplicaHost& replica) { return replica.get_index() == 0; });
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

TEST_P(DegradedLinkScenario, LeadershipStopsMovingIfEveryLeaderReachesItsQuota) {
  start_loaded_cluster();
  run_with_cpu_quota(20s, [](ReplicaHost& replica) { return replica.get_status().is_leader; });
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

TEST_P(DegradedLinkScenario, SecondLeaderWithItsOwnFaultHandsOverToo) {
  start_loaded_cluster();
  add_delay(kAllHosts, get_replica_mask(0), 20ms);
  const HostMask successor = wait_for_leader_after(View{}).get_host_mask();
  world_.run_for(5s);
  add_delay(kAllHosts, successor, 20ms);
  wait_until("a second handover", [&] { return cluster_->get_view_count() > 2; }, 1s);
}

TEST_P(DegradedLinkScenario, TwoLeadersWithACpuQuotaKeepTheRoleOnlyForAWhile) {
  start_loaded_cluster();
  workload_->stop();
  for (int period = 0; period < 400; ++period) {
    send_command(0, {"LEDGER.CREDIT", std::to_string(period), "alice", "1"});
    run_with_cpu_quota(100ms, [](ReplicaHost& replica) {
      return replica.get_status().is_leader && replica.get_index() < 2;
    });
  }
  EXPECT_EQ(cluster_->get_view_count(), 3u);
}

TEST_P(DegradedLinkScenario, NoiseThatAffectsAllReplicasKeepsTheLeader) {
  options_.network.jitter = 4ms;
  options_.network.loss_probability = 0.1;
  start_loaded_cluster();
  for (int step = 0; step < 400; ++step) {
    Random& random = world_.get_random();
    random.draw_element(cluster_->get_replicas()).pause_for(random.draw_log_uniform(1ms, 50ms));
    world_.run_for(50ms);
  }
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(DegradedLinkScenario, RestartedFollowerThatReachesOnlyTheLeaderVotes) {
  start_cluster();
  for (const ReplicaIndex index : {3, 4}) get_replica(index).crash();
  get_network().partition_hosts(get_replica_mask(1), get_replica_mask(2));
  world_.run_for(1s);
  commit_credits(0, "alice", 5);
  get_replica(1).stop_cleanly();
  get_replica(1).start();
  EXPECT_LT(measure_commits(0), 500ms);
}

TEST_P(DegradedLinkScenario, AnswerFromBeforeARestartDoesNotConfirmTheDisk) {
  start_cluster();
  commit_credits(0, "alice", 5);
  for (const ReplicaIndex index : {1, 2, 3, 4}) get_replica(index).crash();
  get_replica(1).start();
  world_.run_for(1s);
  EXPECT_EQ(get_replica(1).get_status().state, ReplicaState::kRestarting);
}

}  // namespace
}  // namespace cidrel::simulation
