// The commit path under load, where the leader forwards groups of batches to an active quorum.

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class ForwardingScenario : public Scenario {
 protected:
  void SetUp() override {
    options_.network.delay = 10us;
    options_.replica.durability = Durability::kMemory;
    options_.replica.protocol.ordering = Ordering::kLeader;
    options_.replica.protocol.forwarding_datagram_rate = 0;
    start_cluster();
    get_network().add_observer([this](HostIndex, HostMask destinations, const Message& message) {
      if (!std::holds_alternative<Submit>(message)) return;
      ++(std::has_single_bit(destinations) ? unicast_count_ : multicast_count_);
    });
    start_load_without_log_reads();
  }

  // The share of batches during the next 100 ms that proxies send to the leader alone.
  double measure_forwarded_share() {
    unicast_count_ = multicast_count_ = 0;
    world_.run_for(100ms);
    return unicast_count_ / (unicast_count_ + multicast_count_);
  }

 private:
  double unicast_count_ = 0;
  double multicast_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, ForwardingScenario, testing::Values(1, 2, 3),
                         testing::PrintToStringParamName());

TEST_P(ForwardingScenario, CommitsContinueWhenAnyTwoFollowersFallSilent) {
  for (const HostMask followers : {get_replica_mask(1, 2), get_replica_mask(3, 4)}) {
    world_.run_for(500ms);
    const RuleId partition = get_network().isolate_hosts(followers);
    EXPECT_LT(workload_->measure_longest_gap(100ms), 5ms);
    EXPECT_EQ(measure_forwarded_share(), 1);
    get_network().remove_rule(partition);
  }
  EXPECT_GT(count_probe_hits("protocol.active_replica_replaced"), 0u);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
}

TEST_P(ForwardingScenario, FollowersThatSeeNoBatchStillDetectALeaderCrashQuickly) {
  world_.run_for(500ms);
  get_replica(0).crash();
  EXPECT_LT(workload_->measure_longest_gap(500ms), 50ms);
  EXPECT_EQ(measure_forwarded_share(), 1);
}

TEST_P(ForwardingScenario, NothingIsAcknowledgedWhileForwardedPayloadsReachNoMajority) {
  world_.run_for(500ms);
  get_network().add_rule({.destinations = get_replica_mask(2, 3, 4),
                          .types = kMessageTypes<ForwardedBatch, PayloadReply, Submit>});
  world_.run_for(5ms);
  const uint64_t acknowledged_count = workload_->get_acknowledged_count();
  world_.run_for(200ms);
  EXPECT_EQ(workload_->get_acknowledged_count(), acknowledged_count);
}

class ActiveQuorumScenario : public Scenario {
 protected:
  void SetUp() override {
    options_.network = {.delay = 50us, .jitter = 0us};
    options_.replica.protocol.ordering = Ordering::kLeader;
    options_.replica.protocol.forwarding_datagram_rate = 0;
    start_cluster();
    start_load_without_log_reads(40);
    world_.run_for(100ms);
    get_network().add_observer(
        [this](HostIndex source, HostMask destinations, const Message& message) {
          key_request_count_ += std::holds_alternative<KeyRequest>(message);
          if (const auto* batch = std::get_if<ForwardedBatch>(&message); batch && source == 0) {
            direct_receivers_[batch->batch_id] |= destinations;
          }
        });
  }

  double compute_mean_receiver_count() const {
    double count = 0;
    for (const auto& [id, receivers] : direct_receivers_) count += std::popcount(receivers);
    return count / static_cast<double>(direct_receivers_.size());
  }

  std::map<BatchId, HostMask> direct_receivers_;
  uint64_t key_request_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, ActiveQuorumScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(ActiveQuorumScenario, TwoFollowersStayPassiveThroughShortStalls) {
  for (ReplicaIndex round = 0; round < 8; ++round) {
    const RuleId stall = get_network().add_rule(
        {.sources = get_replica_mask(1 + round % 4), .types = kMessageTypes<SyncAck>});
    world_.run_for(2ms);
    get_network().remove_rule(stall);
    world_.run_for(20ms);
  }
  EXPECT_GT(count_probe_hits("protocol.active_replica_replaced"), 0u);
  EXPECT_EQ(key_request_count_, 0u);
  EXPECT_LT(compute_mean_receiver_count(), 2.5);
}

}  // namespace
}  // namespace cidrel::simulation
