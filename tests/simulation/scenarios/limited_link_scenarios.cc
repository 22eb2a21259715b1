// Resends make progress over links with a limited rate or a short queue.

#include "simulation/scenarios/client_load_scenario.h"

namespace cidrel::simulation {
namespace {

class LimitedLinkScenario : public ClientLoadScenario {
 protected:
  static constexpr size_t kLargestPayloadBytes = 64 << 10;

  // Each replica outside the leader's zone gets a queue of its own.
  void limit_links_to_other_zones(const LinkLimits& limits) {
    for (ReplicaIndex index = 0; index < options_.replica_count; ++index) {
      if (index % 3 != 0) limit_link(kAllHosts, get_replica_mask(index), limits);
    }
  }
  // Sends one small write to the proxy that has had no load.
  int count_small_write_errors() {
    Clients clients = connect_clients(1, 1);
    send_appends(clients, 1);
    return collect_replies(clients).error_count;
  }
};
INSTANTIATE_TEST_SUITE_P(, LimitedLinkScenario, testing::Values(1, 2),
                         testing::PrintToStringParamName());

TEST_P(LimitedLinkScenario, BatchLargerThanTheLinkBufferCommits) {
  start_cluster();
  Clients clients = connect_clients(1);
  send_appends(clients, kLargestPayloadBytes);
  ASSERT_EQ(collect_replies(clients).error_count, 0);
  limit_links_to_other_zones({.megabits_per_second = 100, .queue_bytes = 40'000});
  send_appends(clients, 20'000);
  ASSERT_EQ(collect_replies(clients).error_count, 0);
  ASSERT_EQ(count_small_write_errors(), 0);

  send_appends(clients, kLargestPayloadBytes);
  EXPECT_EQ(collect_replies(clients).error_count, 0);
  EXPECT_EQ(count_small_write_errors(), 0);
}

// The copy for replica 0 is the first of each multicast, and fills the proxy's queue.
TEST_P(LimitedLinkScenario, BatchLargerThanTheProxysLinkBufferReachesTheLeader) {
  start_cluster();
  get_replica(0).crash();
  commit_credits(0, "alice", 1);
  get_replica(0).start();
  world_.run_for(1s);
  limit_link(get_proxy_mask(0), kAllReplicas, {.megabits_per_second = 100, .queue_bytes = 16'000});
  Clients clients = connect_clients(1);
  send_appends(clients, kLargestPayloadBytes, 4);
  EXPECT_EQ(collect_replies(clients).error_count, 0);
}

// The links need about 6 s for the pipeline.
TEST_P(LimitedLinkScenario, PayloadFetchesLetTheQueueOfASlowLinkDrain) {
  constexpr int kWriteCount = 32;
  options_.replica_count = 5;
  start_cluster();
  Clients clients = connect_clients(1);
  send_appends(clients, kLargestPayloadBytes, kWriteCount);
  ASSERT_EQ(collect_replies(clients).error_count, 0);
  world_.run_for(1s);
  limit_links_to_other_zones({.megabits_per_second = 3, .queue_bytes = 150'000});
  send_appends(clients, kLargestPayloadBytes);
  ASSERT_EQ(collect_replies(clients).error_count, 0);
  ASSERT_EQ(count_small_write_errors(), 0);

  send_appends(clients, kLargestPayloadBytes, kWriteCount);
  collect_replies(clients);
  world_.run_for(5s);
  EXPECT_EQ(count_small_write_errors(), 0);
}

// Each payload needs about three attempts, and no queue is full.
TEST_P(LimitedLinkScenario, RandomLossDoesNotSerializePayloadFetches) {
  options_.replica.protocol.slow_leader_timeout = 0s;
  start_cluster();
  const RuleId isolation = get_network().isolate_hosts(get_replica_mask(2));
  Clients clients = connect_clients(1);
  send_appends(clients, kLargestPayloadBytes, 100);
  ASSERT_EQ(collect_replies(clients).error_count, 0);
  get_network().add_rule(
      {.destinations = get_replica_mask(2), .action = LinkRule::Action::kDelay, .delay = 50ms});
  limit_link(kAllHosts, get_replica_mask(2), {.loss_probability = 0.2});
  get_network().remove_rule(isolation);
  const LogIndex last_index = get_replica(0).get_status().last_index;
  wait_until(
      "the fetch", [&] { return get_replica(2).get_status().sync_point >= last_index; }, 18s);
}

// The burst fills a queue of 5 s, which starts a view change.
TEST_P(LimitedLinkScenario, HeartbeatsLetTheQueueOfASlowLinkDrain) {
  options_.replica_count = 5;
  start_cluster();
  world_.run_for(1s);
  limit_links_to_other_zones({.megabits_per_second = 5, .queue_bytes = 3'000'000});
  Clients clients = connect_clients(1);
  send_appends(clients, kLargestPayloadBytes, 32);
  collect_replies(clients);
  world_.run_for(10s);
  EXPECT_EQ(count_small_write_errors(), 0);
}

TEST_P(LimitedLinkScenario, QueueOfTwoSecondsDrainsAfterABurstAtTheStart) {
  options_.replica_count = 5;
  start_cluster();
  limit_links_to_other_zones({.megabits_per_second = 4, .queue_bytes = 1'000'000});
  Clients clients = connect_clients(1);
  send_appends(clients, kLargestPayloadBytes, 16);
  collect_replies(clients);
  world_.run_for(10s);
  EXPECT_EQ(count_small_write_errors(), 0);
}

}  // namespace
}  // namespace cidrel::simulation
