// The commit path under load, where a relay in each zone gives groups of batches one deadline.

#include "protocol/types/batch_group.h"
#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

// The zones are {replicas 0 and 3, proxy 2}, {replicas 1 and 4, proxy 0} and {replica 2, proxy 1}.
class ZoneRelayScenario : public Scenario {
 protected:
  static constexpr Duration kZoneDelay = 500us;

  void start_relays(uint32_t client_count = 12, CommandMix mix = {}) {
    options_.network = {.delay = 10us, .zone_delay = kZoneDelay, .jitter = 3us};
    options_.replica.durability = Durability::kMemory;
    options_.replica.protocol.ordering = Ordering::kDeadline;
    options_.replica.protocol.forwarding_datagram_rate = 0;
    options_.replica.protocol.log_memory_bytes = 64 << 20;
    options_.replica.storage.checkpoint_interval_bytes = 1 << 20;
    options_.replica.wal.segment_bytes = 4 << 20;
    start_cluster();
    get_network().add_observer(std::bind_front(&ZoneRelayScenario::record_route, this));
    world_.run_for(600ms);
    mix.log_read_probability = 0;
    start_load({.client_count = client_count, .mix = mix});
    world_.run_for(200ms);
  }

  void record_route(HostIndex source, HostMask destinations, const Message& message) {
    if (std::holds_alternative<Submit>(message)) {
      routes_[source] |= destinations;
    } else if (const auto* copy = std::get_if<ZoneCopy>(&message)) {
      record_route(source, destinations, *decode_message(copy->message));
    }
  }
  void record_routes_for(Duration duration) {
    routes_ = {};
    world_.run_for(duration);
  }

  double measure_fast_share(Duration duration) {
    double fast_count = 0;
    double slow_count = 0;
    const auto add_counts = [&](double sign) {
      for (const uint32_t proxy : {0, 1, 2}) {
        const ProxyStatus status = cluster_->get_proxy(proxy).get_status();
        fast_count += sign * static_cast<double>(status.fast_commits);
        slow_count += sign * static_cast<double>(status.slow_commits);
      }
    };
    add_counts(-1);
    world_.run_for(duration);
    add_counts(1);
    return fast_count / (fast_count + slow_count);
  }

  Duration measure_median_latency(uint32_t proxy_index) {
    std::vector<Duration> latencies;
    for (int count = 0; count < 21; ++count) {
      const MonotonicTime start_time = world_.get_time();
      commit_credits(proxy_index, "alice", 1);
      latencies.push_back(world_.get_time() - start_time);
    }
    std::ranges::sort(latencies);
    return latencies[latencies.size() / 2];
  }

  std::map<HostIndex, HostMask> routes_;  // The destinations of each host's batches and groups.
};
INSTANTIATE_TEST_SUITE_P(, ZoneRelayScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(ZoneRelayScenario, CommitsAreFastAndCrossZonesTwiceWhereverTheLeaderIs) {
  start_relays();
  for (const ReplicaIndex leader : {0, 1, 2}) {
    if (leader != 0) move_leadership_to(leader);
    world_.run_for(100ms);
    EXPECT_GT(measure_fast_share(100ms), 0.9) << leader;
    for (const uint32_t proxy : {0, 1, 2}) {
      EXPECT_LT(measure_median_latency(proxy), 2 * kZoneDelay + 300us) << leader << ", " << proxy;
    }
  }
}

TEST_P(ZoneRelayScenario, EachProxySendsOnlyToAFollowerInItsZone) {
  start_relays();
  record_routes_for(50ms);
  EXPECT_EQ(routes_[kMaxReplicas + 0], get_replica_mask(1));
  EXPECT_EQ(routes_[kMaxReplicas + 1], get_replica_mask(2));
  EXPECT_EQ(routes_[kMaxReplicas + 2], get_replica_mask(3));
}

TEST_P(ZoneRelayScenario, MissedDeadlinesLeaveTheMedianAndTheFastPath) {
  options_.replica.protocol.injected_late_percent = 5;
  start_relays();
  EXPECT_GT(measure_fast_share(200ms), 0.8);
  EXPECT_GT(get_replica(0).collect_metrics().at("replica_late_batches_total"), 20);
  for (const uint32_t proxy : {0, 1, 2})
    EXPECT_LT(measure_median_latency(proxy), 2 * kZoneDelay + 300us) << proxy;
}

TEST_P(ZoneRelayScenario, CommitsCrossZonesTwiceWithAZoneDown) {
  start_relays();
  get_replica(1).crash();
  get_replica(4).crash();
  EXPECT_LT(workload_->measure_longest_gap(400ms), 10ms);
  for (const uint32_t proxy : {1, 2})
    EXPECT_LT(measure_median_latency(proxy), 2 * kZoneDelay + 300us) << proxy;
}

TEST_P(ZoneRelayScenario, ProxyTurnsToAnotherRelayWhenItsOwnCrashes) {
  start_relays();
  workload_->restrict_proxies(get_proxy_mask(0));
  world_.run_for(100ms);
  get_replica(1).crash();
  EXPECT_LT(workload_->measure_longest_gap(200ms), 15ms);
  record_routes_for(50ms);
  EXPECT_EQ(routes_[kMaxReplicas], get_replica_mask(4));
  EXPECT_LT(measure_median_latency(0), 2 * kZoneDelay + 300us);
}

TEST_P(ZoneRelayScenario, ProxyLeavesARelayThatReachesNoOtherReplica) {
  start_relays();
  workload_->restrict_proxies(get_proxy_mask(0));
  world_.run_for(100ms);
  get_network().partition_hosts(get_replica_mask(1), get_replica_mask(0, 2, 3, 4));
  EXPECT_LT(workload_->measure_longest_gap(200ms), 60ms);
  routes_ = {};
  EXPECT_LT(workload_->measure_longest_gap(500ms), 10ms);
  world_.run_for(1500ms);
  EXPECT_EQ(routes_[kMaxReplicas], get_replica_mask(4));
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(ZoneRelayScenario, ProxyDoesNotRetryAnIsolatedRelay) {
  // Commands with old request IDs would wait for the simulated disk, whatever the relay does.
  start_relays(12, {.read_probability = 0, .repeat_probability = 0, .settlement_probability = 0});
  workload_->restrict_proxies(get_proxy_mask(0));
  world_.run_for(100ms);
  get_network().partition_hosts(get_replica_mask(1), get_replica_mask(0, 2, 3, 4));
  ASSERT_LT(workload_->measure_longest_gap(200ms), 60ms);
  EXPECT_LT(workload_->measure_longest_gap(5s), 10ms);
}

TEST_P(ZoneRelayScenario, StalledLeaderMovesNoBatchToAnotherRelay) {
  start_relays();
  for (const Duration duration : {3ms, 8ms, 14ms}) {
    const RuleId stall = get_network().add_rule(
        {.destinations = get_replica_mask(0), .action = LinkRule::Action::kHoldUntilRemoval});
    world_.run_for(duration);
    get_network().remove_rule(stall);
    world_.run_for(100ms);
  }
  EXPECT_EQ(count_probe_hits("protocol.zone_relay_failed"), 0u);
}

TEST_P(ZoneRelayScenario, CommitsResumeQuicklyAfterALeaderCrash) {
  start_relays();
  get_replica(0).crash();
  EXPECT_LT(workload_->measure_longest_gap(300ms), 50ms);
  EXPECT_GT(measure_fast_share(100ms), 0.9);
}

TEST_P(ZoneRelayScenario, RelayAnswersNothingThatOnlyItAndTheLeaderHold) {
  start_relays();
  workload_->stop();
  commit_credits(0, "alice", 20);
  const RuleId loss = get_network().add_rule(
      {.destinations = get_replica_mask(2, 3, 4), .types = kMessageTypes<Submit, PayloadReply>});
  const Attempt& attempt = send_command(0, {"LEDGER.CREDIT", "x", "alice", "100"});
  world_.run_for(20ms);
  ASSERT_EQ(get_replica(1).get_status().sync_point, get_replica(0).get_status().sync_point);
  ASSERT_LT(get_replica(3).get_status().sync_point, get_replica(0).get_status().sync_point);
  EXPECT_FALSE(attempt.is_finished);

  cluster_->get_proxy(0).crash();
  get_replica(0).crash();
  get_replica(1).crash();
  world_.run_for(2ms);
  get_network().remove_rule(loss);
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 20);
}

TEST_P(ZoneRelayScenario, OverlappingLateGroupsMakeAFollowerRequestFewSyncs) {
  start_relays(48);
  get_network().add_rule({.sources = get_replica_mask(1),
                          .types = kMessageTypes<Submit>,
                          .action = LinkRule::Action::kDelay,
                          .delay = 2ms,
                          .predicate = [](const Message& message) {
                            return std::get<Submit>(message).sequence % 12 < 4;
                          }});
  const auto restamp_count = std::make_shared<int>();
  const auto request_count = std::make_shared<int>();
  get_network().add_observer([=](HostIndex source, HostMask, const Message& message) {
    if (std::holds_alternative<Restamp>(message)) ++*restamp_count;
    if (const auto* ack = std::get_if<SyncAck>(&message); ack && source == 2 && ack->needs_sync)
      ++*request_count;
  });
  world_.run_for(200ms);
  EXPECT_GT(*restamp_count, 50);
  EXPECT_LT(*request_count, *restamp_count / 5);
}

TEST(BatchGroupTest, OmitsOnlyTheResultsThatAreTooLargeForOneMessage) {
  const Bytes results = encode_values(Bytes("first"), Bytes(kMaxResultBytes, 'x'), Bytes("last"));
  EXPECT_EQ(omit_large_results(results), encode_values(Bytes("first"), Bytes(), Bytes("last")));
}

TEST_P(ZoneRelayScenario, ProxySubmitsABatchItselfIfTheGroupOmitsItsResults) {
  start_relays();
  workload_->stop();
  world_.run_for(20ms);
  // The rule drops the relay's answers, and passes their copy without results.
  const auto reduced_reply = std::make_shared<Reply>();
  const auto has_results = [reduced_reply](const Message& message) {
    const auto& reply = std::get<Reply>(message);
    if (reply.results.empty() || reply.results.front().results.empty()) return false;
    *reduced_reply = reply;
    reduced_reply->results.front().results = {};
    return true;
  };
  get_network().add_rule({.sources = get_replica_mask(1),
                          .destinations = get_proxy_mask(0),
                          .types = kMessageTypes<Reply>,
                          .predicate = has_results});
  const Attempt& attempt = send_command(0, {"LEDGER.CREDIT", "x", "alice", "100"});
  wait_until("the relay's answer", [&] { return !reduced_reply->results.empty(); });
  routes_ = {};
  Bytes buffer;
  get_replica(1).inject_message(
      cluster_->get_proxy(0).get_peer_id(),
      encode_message(*reduced_reply, get_replica(1).get_status().lineage.id, buffer));
  EXPECT_EQ(parse_reply(wait_for_reply(attempt)).balance, 100);
  EXPECT_EQ(routes_[kMaxReplicas], get_replica_mask(0, 1, 2, 3, 4));
  EXPECT_EQ(call_command(1, {"LEDGER.BALANCE", "alice"}).balance, 100);
}

TEST_P(ZoneRelayScenario, IdleProxyAmongManyProbesRarelyAndStaysReady) {
  start_cluster();
  Bytes buffer;
  for (ReplicaHost& replica : cluster_->get_replicas()) {
    for (Probe probe; ++probe.header.incarnation <= 200;) {
      cluster_->get_proxy(1).inject_message(
          PeerId{replica.get_index()},
          encode_message(probe, replica.get_status().lineage.id, buffer));
    }
  }
  world_.run_for(1s);
  int probe_count = 0;
  get_network().add_rule({.sources = get_proxy_mask(0),
                          .destinations = get_replica_mask(0),
                          .types = kMessageTypes<Probe>,
                          .predicate = [&](const Message&) { return ++probe_count == 0; }});
  for (int step = 0; step < 70; ++step) {
    world_.run_for(100ms);
    EXPECT_TRUE(cluster_->get_proxy(0).get_status().is_ready) << step;
  }
  get_network().remove_all_rules();
  EXPECT_EQ(probe_count, 4);
  const Attempt attempt = wait_for_reply(send_command(0, {"LEDGER.CREDIT", "x", "alice", "1"}));
  EXPECT_EQ(parse_reply(attempt).balance, 1);
  EXPECT_LT(attempt.receive_time - attempt.send_time, 5ms);
}

TEST_P(ZoneRelayScenario, CopiedGroupsEnterEachZoneOnceUntilTheCopierCrashes) {
  options_.replica.protocol.copy_within_zones = true;
  start_relays();
  routes_ = {};
  EXPECT_GT(measure_fast_share(30ms), 0.9);
  EXPECT_EQ(routes_[2], get_replica_mask(0, 4));
  get_replica(4).crash();
  EXPECT_LT(workload_->measure_longest_gap(50ms), 10ms);
  EXPECT_GT(measure_fast_share(100ms), 0.9);
}

}  // namespace
}  // namespace cidrel::simulation
