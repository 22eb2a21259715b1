// Slow machines and lossy links cost little time and few extra packets.

#include <set>

#include "simulation/scenarios/scenario.h"

namespace cidrel::simulation {
namespace {

class CongestionScenario : public Scenario {
 protected:
  CongestionScenario() { options_.replica.protocol.log_memory_bytes = 64 << 20; }

  template <typename Type>
  void observe_messages(const std::function<void(HostIndex, HostMask, const Type&)>& observer) {
    get_network().add_observer(
        [observer](HostIndex source, HostMask destinations, const Message& message) {
          if (const auto* content = std::get_if<Type>(&message))
            observer(source, destinations, *content);
        });
  }
  RuleId delay_messages_to(ReplicaIndex index, Duration delay) {
    return get_network().add_rule({.destinations = get_replica_mask(index),
                                   .action = LinkRule::Action::kDelay,
                                   .delay = delay});
  }
  uint64_t get_lag(ReplicaIndex index) {
    return get_replica(0).get_status().sync_point - get_replica(index).get_status().sync_point;
  }
  // Isolates replica 4 for 10 ms, and waits until a proxy omits it from a batch's destinations.
  void isolate_follower_and_wait_for_skip(Duration timeout) {
    const RuleId isolation = get_network().isolate_hosts(get_replica_mask(4));
    world_.run_for(10ms);
    get_network().remove_rule(isolation);
    observe_messages<Submit>([this](HostIndex, HostMask destinations, const Submit&) {
      ++(contains_replica(destinations, 4) ? submit_count_ : skipping_submit_count_);
    });
    wait_until("a batch that skips replica 4", [&] { return skipping_submit_count_ > 0; }, timeout);
  }

  // Observers run until the end of TearDown(), so their state lives here.
  std::set<std::pair<uint64_t, uint64_t>> batch_ids_;
  uint64_t submit_count_ = 0;
  uint64_t skipping_submit_count_ = 0;
};
INSTANTIATE_TEST_SUITE_P(, CongestionScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(CongestionScenario, LeaderWithSlowNetworkAndDiskHandsOver) {
  options_.replica.protocol.slow_leader_timeout = 200ms;
  start_cluster();
  start_load_without_log_reads();
  delay_messages_to(0, 3ms);
  get_replica(0).get_disk().set_latency(3ms, 100us);
  EXPECT_LT(workload_->measure_longest_gap(2s), 25ms);
  EXPECT_NE(cluster_->find_leader()->get_index(), 0u);
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

TEST_P(CongestionScenario, LeaderHandsOverAlthoughItsQueueMakesEveryFollowerLag) {
  options_.replica.protocol.slow_leader_timeout = 500ms;
  start_cluster();
  start_load_without_log_reads();
  delay_messages_to(0, 80ms);
  get_replica(0).get_disk().set_latency(3ms, 100us);
  world_.run_for(2s);
  EXPECT_NE(cluster_->find_leader()->get_index(), 0u);
}

// The margin is the 3 ms of compute_excess_delay(). Queues add to each injected delay.
TEST_P(CongestionScenario, LeaderStaysWhileItsNetworkOrItsDiskIsWithinTheMargin) {
  options_.replica.protocol.slow_leader_timeout = 500ms;
  start_cluster();
  start_load_without_log_reads();
  const RuleId delay = delay_messages_to(0, 2500us);
  world_.run_for(1500ms);
  get_network().remove_rule(delay);
  get_replica(0).get_disk().set_latency(3ms, 100us);
  world_.run_for(1500ms);
  EXPECT_EQ(cluster_->get_view_count(), 1u);
  get_replica(0).get_disk().set_latency(80us, 5us);
  delay_messages_to(0, 4ms);
  world_.run_for(1500ms);
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

TEST_P(CongestionScenario, BatchThatTheLeaderHoldsIsNotResent) {
  // The leader refuses batches while it waits for a new segment.
  options_.replica.wal.segment_bytes = 4 << 20;
  start_cluster();
  start_load_without_log_reads();
  observe_messages<Submit>([&](HostIndex, HostMask, const Submit& submit) {
    ++submit_count_;
    batch_ids_.emplace(submit.header.incarnation, submit.sequence);
  });
  // Results take far longer than the resend timeout, while probes are answered at once.
  get_replica(0).set_scheduling_delays(1us, 10ms);
  world_.run_for(500ms);
  EXPECT_GT(submit_count_, 100u);
  EXPECT_EQ(submit_count_, batch_ids_.size());
}

TEST_P(CongestionScenario, FollowerWithALossyLinkStaysCurrent) {
  options_.network.delay = 2ms;
  options_.replica.protocol.ordering = Ordering::kLeader;
  start_cluster();
  start_load_without_log_reads(100);
  get_network().add_rule({.destinations = get_replica_mask(4), .probability = 0.2});
  for (int count = 0; count < 10; ++count) {
    const LogIndex earlier_index = get_replica(0).get_status().sync_point;
    world_.run_for(150ms);
    EXPECT_GE(get_replica(4).get_status().sync_point, earlier_index);
  }
  EXPECT_GT(count_probe_hits("protocol.key_gap_filled"), 0u);
}

TEST_P(CongestionScenario, FollowerWithLongQueuesDoesNotFetchDelayedPayloads) {
  options_.replica.protocol.ordering = Ordering::kLeader;
  options_.replica.protocol.forwarding_datagram_rate = 1'000'000'000;
  start_cluster();
  start_load_without_log_reads();
  delay_messages_to(4, 500us);
  get_network().add_rule({.destinations = get_replica_mask(4),
                          .types = kMessageTypes<Submit>,
                          .action = LinkRule::Action::kDelay,
                          .delay = 2ms});
  const auto count_fetches = [this] {
    return get_replica(4).collect_metrics().at("replica_fetched_payloads_total");
  };
  world_.run_for(300ms);
  const auto earlier_count = count_fetches();
  const LogIndex earlier_index = get_replica(4).get_status().sync_point;
  world_.run_for(200ms);
  EXPECT_GT(get_replica(4).get_status().sync_point, earlier_index + 100);
  EXPECT_EQ(count_fetches(), earlier_count);
}

TEST_P(CongestionScenario, LaggingFollowerFetchesOnlyWhatItMissedAndFromFollowers) {
  start_cluster();
  start_load_without_log_reads();
  const RuleId isolation = get_network().isolate_hosts(get_replica_mask(4));
  world_.run_for(100ms);
  const uint64_t missed_count = get_lag(4);
  const RuleId loss = get_network().add_rule({.types = kMessageTypes<PayloadReply>});
  get_network().remove_rule(isolation);
  world_.run_for(1500ms);
  ASSERT_GT(get_lag(4), 10 * missed_count);
  get_network().remove_rule(loss);
  wait_until("replica 4 to catch up", [&] { return get_lag(4) < 20; }, 200ms);
  EXPECT_LT(get_replica(4).collect_metrics().at("replica_fetched_payloads_total"),
            missed_count * 3 / 2);
  EXPECT_GT(count_probe_hits("protocol.payload_requested_from_follower"), 0u);
}

TEST_P(CongestionScenario, FollowerThatPausesDuringAFetchRepeatsLostRequestsPromptly) {
  start_cluster();
  const RuleId isolation = get_network().isolate_hosts(get_replica_mask(4));
  commit_credits(0, "alice", 600);
  const RuleId loss =
      get_network().add_rule({.types = kMessageTypes<PayloadReply>, .probability = 0.2});
  const RuleId delay = delay_messages_to(4, 10ms);
  get_network().remove_rule(isolation);
  wait_until("the first payloads", [&] {
    return get_replica(4).collect_metrics().at("replica_fetched_payloads_total") > 100;
  });
  get_replica(4).pause_for(3s);
  world_.run_for(1s);
  get_network().remove_rule(loss);
  get_network().remove_rule(delay);
  world_.run_for(2s);
  ASSERT_GT(get_lag(4), 0u);
  wait_until("replica 4 to catch up", [&] { return get_lag(4) == 0; }, 1s);
}

TEST_P(CongestionScenario, FollowerWithAFullBacklogIsSentNoBatches) {
  options_.replica.protocol.log_memory_bytes = 4 << 20;
  options_.replica.storage.checkpoint_interval_bytes = 64 << 20;
  start_cluster();
  start_load_without_log_reads();
  get_network().add_rule(
      {.destinations = get_replica_mask(4), .types = kMessageTypes<PayloadReply>});
  isolate_follower_and_wait_for_skip(5s);
  // The leader has the missing entries in memory, so no catch-up from disk causes the skip.
  EXPECT_LE(get_replica(0).get_node()->get_replica().get_log().get_base_index(),
            get_replica(4).get_status().sync_point);
}

TEST_P(CongestionScenario, FollowerThatIsFarBehindIsSentNoBatchesUntilItCatchesUp) {
  options_.replica.protocol.log_memory_bytes = 256 << 10;
  start_cluster();
  // Replica 4 can fetch the log neither from its peers' memory nor, in time, from their disks.
  for (ReplicaHost& host : cluster_->get_replicas()) host.get_disk().set_read_time_per_byte(1us);
  start_load_without_log_reads();
  const RuleId loss = get_network().add_rule(
      {.destinations = get_replica_mask(4), .types = kMessageTypes<PayloadReply>});
  isolate_follower_and_wait_for_skip(1s);
  get_network().remove_rule(loss);
  for (ReplicaHost& host : cluster_->get_replicas()) host.get_disk().set_read_time_per_byte({});
  wait_until("replica 4 to catch up", [&] { return get_lag(4) < 20; }, 1s);

  world_.run_for(50ms);
  submit_count_ = skipping_submit_count_ = 0;
  // A task that began during the slow reads stays slow, and may block the leader's execution.
  wait_until("a batch", [&] { return submit_count_ + skipping_submit_count_ > 0; }, 1s);
  world_.run_for(100ms);
  EXPECT_GT(submit_count_, 0u);
  EXPECT_EQ(skipping_submit_count_, 0u);
}

TEST_P(CongestionScenario, LaggingFollowerDoesNotBecomeTheCandidate) {
  start_cluster();
  start_load_without_log_reads();
  get_network().add_rule(
      {.destinations = get_replica_mask(1), .types = kMessageTypes<ForwardedBatch, PayloadReply>});
  const RuleId batch_loss =
      get_network().add_rule({.destinations = get_replica_mask(1), .types = kMessageTypes<Submit>});
  world_.run_for(500ms);
  // With batches that wait, it suspects the leader as early as the others, and is next in turn.
  get_network().remove_rule(batch_loss);
  world_.run_for(20ms);
  ASSERT_GT(get_lag(1), 1000u);
  get_replica(0).crash();
  ASSERT_LT(workload_->measure_longest_gap(300ms), 50ms);
  EXPECT_NE(cluster_->find_leader()->get_index(), 1u);
  EXPECT_EQ(cluster_->get_view_count(), 2u);
}

}  // namespace
}  // namespace cidrel::simulation
