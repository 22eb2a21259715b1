// A connected majority commits beside a node that is slow, stalled or partly cut off.

#include "check/resp.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class PartialFailureScenario : public Scenario {
 protected:
  RuleId delay_links(HostMask sources, HostMask destinations, Duration delay,
                     bool is_bidirectional = true) {
    return get_network().add_rule({.sources = sources,
                                   .destinations = destinations,
                                   .action = LinkRule::Action::kDelay,
                                   .delay = delay,
                                   .is_bidirectional = is_bidirectional});
  }
  // A replica that remembers shorter round trips takes the delay for a queue, and reports a lag.
  void restart_on_slow_links(ReplicaIndex index, Duration delay) {
    get_replica(index).crash();
    delay_links(get_mask(index), kAllHosts, delay);
    get_replica(index).start();
    world_.run_for(2s + 10 * delay);
  }
  void stall_execution(ReplicaIndex index, Duration duration) {
    get_replica(index).delay_storage_queue(ReplicaHost::kRequests, duration);
  }
  double get_metric(ReplicaIndex index, const std::string& name) {
    return get_replica(index).collect_metrics().at(name);
  }
  bool is_ready(ReplicaIndex index) {
    return get_replica(index).is_normal() && get_replica(index).get_status().reason.empty();
  }
  Duration measure_commit_latency() {
    const MonotonicTime start_time = world_.get_time();
    commit_credits(0, "alice", 1);
    return world_.get_time() - start_time;
  }
  // Only replica 2 connects the leader with the proxies.
  void expect_commits_through_a_distant_relay() {
    get_network().partition_hosts(get_replica_mask(0, 3), get_replica_mask(1, 4) | kAllProxies);
    for (const Duration delay : {6ms, 9ms, 12ms, 30ms}) {
      const RuleId rule = delay_links(get_replica_mask(0, 3), get_replica_mask(2), delay);
      commit_credits(0, "alice", 2);
      for (int count = 0; count < 20; ++count) ASSERT_LT(measure_commit_latency(), 8 * delay);
      get_network().remove_rule(rule);
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, PartialFailureScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(PartialFailureScenario, RepeatedClockJumpsOfTheLeaderChangeNoView) {
  start_cluster();
  for (int count = 0; count < 8; ++count) {
    get_replica(0).set_clock_error((count % 2 == 0 ? -30 : 30) * 365 * 24h, 0);
    EXPECT_LT(measure_commit_latency(), 20ms);
  }
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(PartialFailureScenario, LeaderWithAStalledExecutionThreadIsNotReadyAndIsReplaced) {
  start_cluster();
  stall_execution(0, 10s);
  EXPECT_LT(measure_commit_latency(), 700ms);
  world_.run_for(1s);
  EXPECT_FALSE(is_ready(0));
}

TEST_P(PartialFailureScenario, FollowerWithAStalledExecutionThreadIsNotElected) {
  start_cluster();
  stall_execution(1, 10s);
  commit_credits(0, "alice", 1);
  world_.run_for(700ms);
  get_replica(0).crash();
  EXPECT_LT(measure_commit_latency(), 400ms);
}

TEST_P(PartialFailureScenario, OnlyReplicaWithAStalledExecutionThreadIsNotReady) {
  options_.replica_count = 1;
  start_cluster();
  stall_execution(0, 2s);
  send_command(0, {"LEDGER.CREDIT", "x", "alice", "1"});
  world_.run_for(1500ms);
  EXPECT_FALSE(is_ready(0));
  wait_until("the leader to be ready", [&] { return is_ready(0); });
}

TEST_P(PartialFailureScenario, ProxyKeepsARelayThatIsFarFromTheLeader) {
  options_.replica.protocol.slow_leader_timeout = 0s;  // Otherwise the relay takes over.
  start_cluster();
  expect_commits_through_a_distant_relay();
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(PartialFailureScenario, RelayThatIsFarFromTheLeaderTakesOverWithoutASlowCommit) {
  start_cluster();
  expect_commits_through_a_distant_relay();
  EXPECT_EQ(cluster_->get_view_count(), 2u);
  EXPECT_TRUE(get_replica(2).get_status().is_leader);
}

TEST_P(PartialFailureScenario, ElectionDoesNotWaitForASlowFollower) {
  start_cluster();
  restart_on_slow_links(1, 3s);
  commit_credits(0, "alice", 5);
  get_replica(0).crash();
  EXPECT_LT(measure_commit_latency(), 400ms);
}

TEST_P(PartialFailureScenario, LeaderWithLossyLinksIsReplacedOnce) {
  start_cluster();
  start_load_without_log_reads(2);
  get_network().add_rule({.destinations = get_replica_mask(0), .probability = 0.7});
  wait_until("a new leader", [&] { return cluster_->get_view_count() > 1; }, 2s);
  world_.run_for(2s);
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

TEST_P(PartialFailureScenario, LeaderWhoseDelayGrowsGraduallyIsReplacedOnce) {
  start_cluster();
  for (int count = 0; count < 20; ++count) {
    delay_links(kAllHosts, get_replica_mask(0), 100ms, false);
    world_.run_for(300ms);
  }
  EXPECT_LT(measure_commit_latency(), 50ms);
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

TEST_P(PartialFailureScenario, UnmeasuredRoundTripOfAFollowerDoesNotReplaceTheLeader) {
  options_.replica_count = 3;
  options_.replica.protocol.leader_timeout = 1s;
  start_cluster();
  // The new process of replica 1 hears replica 2, but never gets an echo from it.
  get_network().add_rule({.sources = get_replica_mask(1), .destinations = get_replica_mask(2)});
  restart_on_slow_links(1, 140ms);
  get_network().add_rule({.sources = get_replica_mask(2), .destinations = get_replica_mask(0)});
  world_.run_for(4s);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(PartialFailureScenario, LongPipelineWithoutAMajorityFailsWithinOneRequestTimeout) {
  options_.proxy.request_timeout = 2s;
  options_.proxy.max_pipelined_commands = 8;
  start_cluster();
  for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).crash();
  ProxyHost& proxy = cluster_->get_proxy(0);
  const std::shared_ptr<Connection> connection = cluster_->open_connection(proxy);
  std::vector<const Attempt*> attempts;
  attempts.reserve(30);
  for (int count = 0; count < 30; ++count) {
    attempts.push_back(&cluster_->send_command(
        proxy, *connection,
        check::encode_command({"LEDGER.CREDIT", std::to_string(count), "alice", "1"})));
  }
  wait_until("all replies", [&] { return attempts.back()->is_finished; }, 2100ms);
  EXPECT_THAT(attempts.front()->reply, testing::StartsWith("-TIMEOUT"));
  EXPECT_THAT(attempts.back()->reply, testing::StartsWith("-OVERLOADED"));
}

TEST_P(PartialFailureScenario, HandoverAvoidsASlowFollower) {
  start_cluster();
  restart_on_slow_links(1, 300ms);
  ASSERT_TRUE(get_replica(0).transfer_leadership(std::nullopt));
  EXPECT_LT(measure_commit_latency(), 100ms);
}

TEST_P(PartialFailureScenario, FollowerThatReceivesMessagesLateIsNotReady) {
  start_cluster();
  delay_links(kAllHosts, get_replica_mask(4), 1500ms, false);
  world_.run_for(6s);
  for (int count = 0; count < 40; ++count) {
    world_.run_for(100ms);
    ASSERT_FALSE(is_ready(4));
  }
}

TEST_P(PartialFailureScenario, FollowersThatAreCutOffDoNotCountAsRedundancy) {
  start_cluster();
  get_network().isolate_hosts(get_replica_mask(3));
  get_network().add_rule({.sources = get_replica_mask(4)});
  world_.run_for(1s);
  for (const ReplicaIndex index : {0, 1, 2}) EXPECT_EQ(get_metric(index, "replica_is_normal"), 1);
  for (const ReplicaIndex index : {3, 4}) EXPECT_EQ(get_metric(index, "replica_is_normal"), 0);
}

TEST_P(PartialFailureScenario, FollowersWithoutALinkCannotReplaceTheLeader) {
  options_.replica_count = 3;
  start_cluster();
  world_.run_for(1s);
  for (const ReplicaIndex index : {1, 2}) {
    EXPECT_EQ(get_metric(index, "replica_can_replace_leader"), 1);
  }
  get_network().add_rule({.sources = get_replica_mask(1), .destinations = get_replica_mask(2)});
  world_.run_for(1s);
  for (const ReplicaIndex index : {0, 1, 2}) {
    EXPECT_EQ(get_metric(index, "replica_can_replace_leader"), 0);
  }
}

TEST_P(PartialFailureScenario, HandoverDelayIsTheSameInSeparateIncidents) {
  options_.replica_count = 3;
  options_.replica.protocol.slow_leader_timeout = 200ms;
  start_cluster();
  get_replica(0).get_disk().set_latency(600us, 5us);
  start_load_without_log_reads(2);
  for (int count = 0; count < 4; ++count) {
    const View view = get_replica(0).get_status().view;
    const RuleId rule = delay_links(get_replica_mask(0), kAllHosts, 3ms, false);
    wait_until("a handover", [&] { return get_replica(0).get_status().view > view; }, 700ms);
    get_network().remove_rule(rule);
    world_.run_for(200ms);
    move_leadership_to(0);
    world_.run_for(400ms);
  }
}

TEST_P(PartialFailureScenario, DesignatedQuorumOfANewViewExcludesTheDeadLeader) {
  options_.replica.protocol.ordering = Ordering::kDeadline;
  options_.replica.protocol.fast_quorum = FastQuorum::kDesignated;
  start_cluster();
  for (const ReplicaIndex index : {2, 3, 4}) get_replica(index).get_disk().set_latency(300us, 5us);
  start_load_without_log_reads(2);
  world_.run_for(500ms);
  const size_t view_count = cluster_->get_view_count();
  get_replica(0).crash();
  world_.run_for(1s);
  EXPECT_EQ(cluster_->get_view_count(), view_count + 1);
}

// After an accepted loss, each view change cancels a catch-up, and so clears `is_lagging`.
TEST_P(PartialFailureScenario, DesignatedQuorumExcludesAFollowerThatLacksTheTrimmedLog) {
  options_.replica.protocol.ordering = Ordering::kDeadline;
  options_.replica.protocol.fast_quorum = FastQuorum::kDesignated;
  options_.replica.wal.catch_up_bytes = 0;
  start_cluster();
  commit_credits(0, "kept", 1600);
  wait_for_convergence();
  for (const ReplicaIndex index : {1, 2, 3}) get_replica(index).wipe_disk();
  cluster_->start_all();
  delay_links(get_replica_mask(2, 3, 4), kAllHosts, 200us, true);
  world_.run_for(1s);
  // accept_loss() takes several milliseconds, in which a transfer could finish.
  get_replica(1).delay_storage_queue(ReplicaHost::kRequests, 5s);
  ASSERT_TRUE(cluster_->accept_loss());
  world_.run_for(2s);
  const size_t view_count = cluster_->get_view_count();
  world_.run_for(2s);
  ASSERT_EQ(get_replica(1).get_status().commit_position, Position{});
  EXPECT_EQ(cluster_->get_view_count(), view_count);
}

}  // namespace
}  // namespace cidrel::simulation
