// Forwarding across zones: responders, the active quorum and suppliers.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

// The zones are {replicas 0 and 3, proxy 2}, {replicas 1 and 4, proxy 0} and {replica 2, proxy 1}.
class ZoneForwardingScenario : public Scenario {
 protected:
  static constexpr Duration kZoneDelay = 500us;

  void SetUp() override {
    options_.network = {.delay = 10us, .zone_delay = kZoneDelay};
    options_.replica.durability = Durability::kMemory;
    options_.replica.protocol.forwarding_datagram_rate = 0;
    options_.replica.protocol.log_memory_bytes = 64 << 20;
    options_.replica.storage.checkpoint_interval_bytes = 1 << 20;
    options_.replica.wal.segment_bytes = 4 << 20;
    start_cluster();
    get_network().add_observer(
        [this](HostIndex source, HostMask destinations, const Message& message) {
          if (const auto* reply = std::get_if<Reply>(&message); reply && !reply->results.empty()) {
            result_routes_[source] |= destinations;
          }
          if (std::holds_alternative<ForwardedBatch>(message))
            payload_routes_[source] |= destinations;
        });
    world_.run_for(600ms);
  }

  Duration measure_median_latency(uint32_t proxy_index) {
    std::vector<Duration> latencies;
    for (int count = 0; count < 21; ++count) {
      const Attempt attempt = wait_for_reply(send_command(proxy_index, {"LOG.TAIL"}));
      latencies.push_back(attempt.receive_time - attempt.send_time);
    }
    std::ranges::sort(latencies);
    return latencies[latencies.size() / 2];
  }
  void record_routes_for(Duration duration) {
    result_routes_ = payload_routes_ = {};
    world_.run_for(duration);
  }

  // The destinations of each source.
  std::map<HostIndex, HostMask> result_routes_;
  std::map<HostIndex, HostMask> payload_routes_;
};
INSTANTIATE_TEST_SUITE_P(, ZoneForwardingScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(ZoneForwardingScenario, CommitCrossesZonesTwiceWhereverLeaderAndProxyAre) {
  start_load_without_log_reads(12);
  for (const ReplicaIndex leader : {0, 1, 2}) {
    if (leader != 0) move_leadership_to(leader);
    world_.run_for(100ms);
    for (const uint32_t proxy : {0, 1, 2}) {
      EXPECT_LT(measure_median_latency(proxy), 2 * kZoneDelay + 300us) << leader << ", " << proxy;
    }
  }
}

TEST_P(ZoneForwardingScenario, ResultsAndPayloadsEnterEachZoneOnce) {
  // A reordered sync would make all followers active.
  get_network().set_conditions({.delay = 10us, .zone_delay = kZoneDelay, .jitter = 0us});
  start_load_without_log_reads(12);
  world_.run_for(200ms);
  record_routes_for(50ms);
  using testing::Pair;
  EXPECT_THAT(result_routes_,
              testing::ElementsAre(Pair(0, get_proxy_mask(2)), Pair(1, get_proxy_mask(0)),
                                   Pair(2, get_proxy_mask(1))));
  EXPECT_THAT(payload_routes_, testing::ElementsAre(Pair(0, get_replica_mask(1, 2, 3)),
                                                    Pair(1, get_replica_mask(4))));
}

TEST_P(ZoneForwardingScenario, ProxyTurnsToAnotherResponderWhenItsOwnCrashes) {
  start_load_without_log_reads(12);
  workload_->restrict_proxies(get_proxy_mask(0));
  world_.run_for(100ms);
  get_replica(1).crash();
  EXPECT_LT(workload_->measure_longest_gap(200ms), 10ms);
  record_routes_for(50ms);
  EXPECT_EQ(result_routes_[4], get_proxy_mask(0));
  EXPECT_LT(measure_median_latency(0), 2 * kZoneDelay + 300us);
  EXPECT_GT(count_probe_hits("protocol.responder_bypassed"), 0u);
}

TEST_P(ZoneForwardingScenario, PassiveFollowerReplacesAnActiveOneThatStalls) {
  start_load_without_log_reads(12);
  world_.run_for(100ms);
  get_network().isolate_hosts(get_replica_mask(3));
  EXPECT_LT(workload_->measure_longest_gap(20ms), 4ms);
  EXPECT_LT(measure_median_latency(0), 2 * kZoneDelay + 300us);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(ZoneForwardingScenario, PassiveFollowerStaysCurrentWithoutItsSupplier) {
  start_load_without_log_reads(12);
  world_.run_for(100ms);
  get_network().partition_hosts(get_replica_mask(1), get_replica_mask(4));
  for (int count = 0; count < 25; ++count) {
    const LogIndex earlier_index = get_replica(0).get_status().sync_point;
    world_.run_for(20ms);
    ASSERT_GE(get_replica(4).get_status().sync_point, earlier_index);
  }
}

TEST_P(ZoneForwardingScenario, SuppliedSyncsDoNotKeepALeaderThatReceivesNothing) {
  get_network().set_conditions({.delay = 10us, .zone_delay = kZoneDelay, .jitter = 0us});
  start_load_without_log_reads(12);
  world_.run_for(200ms);
  workload_->stop();
  world_.run_for(5ms);
  // The acknowledgement of the first entry arrives after the sync of the second, and stops the
  // timer that would replace the supplier. That of the second is lost.
  get_network().add_rule({.sources = get_replica_mask(4),
                          .destinations = get_replica_mask(0),
                          .types = kMessageTypes<SyncAck>,
                          .action = LinkRule::Action::kDelay,
                          .delay = 2ms});
  const LogIndex index = get_replica(4).get_status().sync_point;
  send_command(2, {"LOG.APPEND", "first", "data"});
  wait_until("the first entry", [&] { return get_replica(4).get_status().sync_point > index; });
  world_.run_for(100us);
  get_network().add_rule({.sources = get_replica_mask(4), .destinations = get_replica_mask(0)});
  send_command(2, {"LOG.APPEND", "second", "data"});
  world_.run_for(5ms);
  get_network().add_rule({.destinations = get_replica_mask(0)});
  get_network().add_rule({.sources = get_replica_mask(0), .destinations = get_replica_mask(4)});
  get_replica(2).crash();
  const uint64_t supply_count = count_probe_hits("protocol.passive_follower_supplied");
  world_.run_for(20ms);
  ASSERT_GT(count_probe_hits("protocol.passive_follower_supplied"), supply_count);
  wait_until("a view change", [&] { return get_replica(4).get_status().view > View{}; }, 1s);
  commit_credits(0, "alice", 1);
}

TEST_P(ZoneForwardingScenario, OnlyAFollowerThatNoCommitWaitsForIsPassive) {
  get_network().set_conditions({.delay = 10us, .zone_delay = kZoneDelay, .jitter = 0us});
  const auto is_passive = [this](ReplicaIndex replica) {
    return get_replica(replica).get_node()->get_replica().is_passive();
  };
  start_load_without_log_reads(12);
  world_.run_for(200ms);
  for (const ReplicaIndex replica : {0, 1, 2, 3, 4}) EXPECT_EQ(is_passive(replica), replica == 4);
  get_replica(1).crash();
  world_.run_for(100ms);
  EXPECT_FALSE(is_passive(4));
}

TEST_P(ZoneForwardingScenario, ResponderAnswersNothingThatOnlyItAndTheLeaderHold) {
  commit_credits(0, "alice", 20);
  const RuleId loss =
      get_network().add_rule({.destinations = get_replica_mask(2, 3, 4),
                              .types = kMessageTypes<ForwardedBatch, PayloadReply>});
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

TEST_P(ZoneForwardingScenario, ResponderIgnoresAcknowledgementsOfAnEarlierView) {
  get_network().add_rule({.destinations = get_replica_mask(4)});
  move_leadership_to(3);
  commit_credits(0, "alice", 100);
  get_network().add_rule({.destinations = get_replica_mask(0, 2, 4),
                          .types = kMessageTypes<ForwardedBatch, PayloadReply>});
  Bytes buffer;
  get_replica(4).inject_message(PeerId{1},
                                encode_message(SyncAck{View{0}, LogIndex{1000}},
                                               get_replica(0).get_status().lineage.id, buffer));
  const Attempt& attempt = send_command(0, {"LEDGER.CREDIT", "x", "alice", "100"});
  world_.run_for(20ms);
  EXPECT_FALSE(attempt.is_finished);
}

TEST_P(ZoneForwardingScenario, ProxyCountsAcknowledgementsThatNoReplicaHears) {
  get_network().add_rule({.types = kMessageTypes<SyncAck>});
  commit_credits(0, "alice", 5);
  EXPECT_GT(count_probe_hits("protocol.grouped_result_sent_before_commit"), 0u);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

}  // namespace
}  // namespace cidrel::simulation
