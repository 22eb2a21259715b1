// Links that are slow and lossy at once.

#include <gtest/gtest-spi.h>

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

// An expected failure: see journal/bugs/congested_leader_keeps_view.md.
TEST_P(DegradedLinkScenario, KnownIssueLinkBelowBothLimitsIsNotAvoided) {
  start_cluster_with_degraded_link(80ms);
  commit_credits(0, "alice", 40);
  const Duration duration = measure_commits(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(duration, 500ms), "duration");
}

}  // namespace
}  // namespace cidrel::simulation
